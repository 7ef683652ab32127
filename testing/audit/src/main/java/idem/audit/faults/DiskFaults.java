package idem.audit.faults;

import idem.audit.programs.Terms;
import idem.audit.record.Observation;
import idem.cluster.local.LocalNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;

/** Faults of disks. Only one disk loses results at a time, and repair must make that good before the next does. */
record DiskFaults(Site site, Copies copies) {
    /** A plan or a pack may be deflated, after a header no longer than this. */
    private static final int MOST_HEADER_BYTES = 16;

    interface Damage {
        void inflict(LocalNode node) throws IOException, InterruptedException;
    }

    /** Damages a disk while its node is down, and with it the whole cluster if so wanted. */
    void damage(Damage damage, boolean allStop) throws IOException, InterruptedException {
        LocalNode node = site.draw(1).getFirst();
        if (!site.injector().hasBackup(node)) {
            site.injector().backUp(node);
            site.linger(1_000, 3_000);
            site.awaitWhole();
        }
        List<LocalNode> stopped = allStop ? site.cluster().nodes() : List.of(node);
        site.injector().kill(stopped);
        damage.inflict(node);
        site.injector().restart(stopped);
        site.awaitWhole();
        copies.awaitRepair();
    }

    void tear(LocalNode node) throws IOException {
        for (Path file : someFilesIn(node.data())) {
            try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
                content.setLength(site.random().nextLong(writtenBytes(file) + 1));
            }
        }
    }

    void corrupt(LocalNode node) throws IOException {
        for (Path file : someFilesIn(node.data())) {
            byte[] content = Files.readAllBytes(file);
            if (content.length > 0) {
                content[site.random().nextInt(Math.max(1, writtenBytes(file)))] ^=
                        (byte) (1 << site.random().nextInt(8));
                Files.write(file, content);
            }
        }
    }

    /** Moves a node's folder to a small file system in memory, which is filled to its last byte. It needs root. */
    void fill() throws IOException, InterruptedException {
        List<LocalNode> node = site.draw(1);
        Path data = node.getFirst().data();
        Path aside = data.resolveSibling("aside");
        site.injector().kill(node);
        Files.move(data, aside);
        Shell.run("mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", Files.createDirectory(data));
        try {
            Shell.run("cp", "-a", aside + "/.", data);
            Shell.run("rm", "-r", aside);
            site.injector().restart(node);
            site.awaitWhole();
            Path ballast = data.resolve("ballast");
            for (int i = 0; i < 5; i++) {
                fillUp(ballast.toString() + i);
                site.linger(500, 1_500);
            }
            Shell.run("find", data, "-name", "ballast*", "-delete");
            site.awaitWhole();
            site.injector().kill(node);
            Shell.run("cp", "-a", data, aside);
        } finally {
            site.injector().kill(node);
            Shell.run("umount", data);
        }
        Files.delete(data);
        Files.move(aside, data);
        site.injector().restart(node);
    }

    /** Stops all nodes, and destroys every checkpoint. If {@code inputToo}, the runs' initial states go as well. */
    void destroyState(boolean inputToo) throws IOException, InterruptedException {
        long fromMs = site.logbook().nowMs();
        site.injector().kill(site.cluster().nodes());
        for (LocalNode node : site.cluster().nodes()) {
            for (Path file : filesIn(Copies.folderOf(node))) {
                if (file.getFileName().toString().contains("_") || (inputToo && isInitialState(file))) {
                    Files.delete(file);
                }
            }
        }
        site.injector().restart(site.cluster().nodes());
        if (inputToo) {
            site.logbook().add(new Observation.Doom(fromMs, site.logbook().nowMs()));
        }
    }

    /** Drains up to two nodes. When that returns, the others must hold a quorum of copies, so these stop at once. */
    void drainAndStop() throws IOException, InterruptedException {
        List<LocalNode> leaving = site.draw(Math.min(2, site.cluster().nodes().size() - 2));
        Set<String> saved = copies.saved();
        leaving.forEach(node -> site.client().drain(node.address(), true));
        leaving.forEach(node -> site.client().awaitDrained(node.address()));
        site.injector().kill(leaving);
        copies.requireQuorum(saved, site.others(leaving), "that stay, after a drain");
        site.linger(1_000, 3_000);
        site.injector().restart(leaving);
        leaving.forEach(node -> site.client().drain(node.address(), false));
    }

    /** Plans and snapshots name the programs' classes. Outcomes don't, and results are told by their heading. */
    private static boolean isInitialState(Path file) throws IOException {
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        return !content.startsWith(Terms.HEADING)
                && Stream.concat(
                                Stream.of(content),
                                IntStream.range(0, MOST_HEADER_BYTES).mapToObj(at -> inflate(content, at)))
                        .anyMatch(text -> text.contains(Terms.class.getName()));
    }

    private static String inflate(String content, int from) {
        byte[] deflated = content.substring(Math.min(from, content.length())).getBytes(StandardCharsets.ISO_8859_1);
        try (var in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (IOException notDeflated) {
            return "";
        }
    }

    private static void fillUp(String file) {
        try (OutputStream out = Files.newOutputStream(Path.of(file))) {
            while (true) {
                out.write(new byte[1 << 16]);
            }
        } catch (IOException full) {
            // That is the aim.
        }
    }

    /** The control group's log is padded with zeros, and damage there would do nothing. */
    private static int writtenBytes(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int end = content.length;
        while (end > 0 && content[end - 1] == 0) {
            end--;
        }
        return end;
    }

    private List<Path> someFilesIn(Path folder) throws IOException {
        return filesIn(folder).stream()
                .filter(_ -> site.random().nextInt(4) == 0)
                .toList();
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            return paths.filter(Files::isRegularFile).sorted().toList();
        }
    }
}
