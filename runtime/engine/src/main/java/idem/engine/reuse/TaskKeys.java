package idem.engine.reuse;

import idem.engine.calls.ValueContents;
import idem.engine.plan.LoadedProgram;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes the keys of one run's tasks, for one thread at a time. A key is a SHA-256 of all that a reply can depend on:
 *
 * <ol>
 *   <li>the build, which covers the API, the rewrites, the JDK and its data;
 *   <li>the {@link TaskCode} of the function and the argument's classes;
 *   <li>the argument's words, which include decimal marks and the orders of sorted collections;
 *   <li>the hashes of each file of the input that the argument names. A task has no other way to a file.
 * </ol>
 *
 * <p>Whatever a task is given the means to read must be added here.
 */
public final class TaskKeys {
    /** A task's key. */
    public static final class Key {
        final byte[] sha256;

        private Key(byte[] sha256) {
            this.sha256 = sha256;
        }
    }

    private final LoadedProgram program;
    private final LargeArguments large;
    private final byte[] build;
    private final Map<String, byte[]> files = new HashMap<>();
    private final Hashing hashing = new Hashing();

    TaskKeys(String build, LoadedProgram program, LargeArguments large) {
        this.large = large;
        this.program = program;
        this.build = hashing.add(build).finish();
    }

    /** Returns null if it can't be told what the task depends on. */
    public @Nullable Key of(Class<?> function, int[] argument) {
        Optional<ValueContents> contents = ValueContents.of(argument, program.values());
        Optional<TaskCode> code = contents.flatMap(found -> program.code().of(function, found.classes()));
        if (code.isEmpty()
                || !program.inputChunks().keySet().containsAll(contents.get().files())) {
            return null;
        }
        hashing.add(build);
        hashing.add(code.get().sha256());
        addArgument(argument);
        for (String file : contents.get().files()) {
            hashing.add(files.computeIfAbsent(file, this::hashOfFile));
        }
        return new Key(hashing.finish());
    }

    /** Says whether an argument is so large that its key is worth keeping, once it is made. */
    public static boolean isLarge(int argumentWords) {
        return LargeArguments.isLarge(argumentWords);
    }

    /** Says whether a large argument's key would cost less than copying the argument does. */
    public boolean isCheap(int[] argument) {
        return large.isFamiliar(argument);
    }

    /** Returns the key of one of the {@link ReplyPieces} of a task's reply. The first has the task's own. */
    public Key ofPiece(Key task, int piece) {
        return piece == 0
                ? task
                : new Key(hashing.add(task.sha256).add(new int[] {piece}).finish());
    }

    /** Binds a reply to its key. */
    public SealedReply seal(Key key, int[] reply, long costNs) {
        return SealedReply.of(key.sha256, reply, reply.length, costNs);
    }

    /** Says whether a reply was sealed with this very key, and is unchanged. */
    public boolean opens(Key key, SealedReply reply) {
        return reply.isSealedWith(key.sha256);
    }

    /** No argument is empty, so a large one's hash can't pass for a small one's words. */
    private void addArgument(int[] argument) {
        if (isLarge(argument.length)) {
            hashing.add(new int[0]).add(large.hashOf(argument));
        } else {
            hashing.add(argument);
        }
    }

    private byte[] hashOfFile(String name) {
        return Hashing.ofChunks(program.inputChunks().getOrDefault(name, List.of()));
    }
}
