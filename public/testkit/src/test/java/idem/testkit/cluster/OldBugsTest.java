package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Patch;
import idem.testkit.simulation.PatchedIdem;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Plants again the bugs that real clusters once had. Random schedules find some, and the rest have a schedule of their own. */
@Execution(ExecutionMode.CONCURRENT)
class OldBugsTest {
    private static final String CLUSTER = "idem/cluster/";
    private static final String FUTURE = "java/util/concurrent/CompletableFuture";

    @Test
    void aBusyLeaderThatStaysWhenItsFollowersRestart() throws Exception {
        assertFound("PROGRESS", Patch.emptied(CLUSTER + "consensus/CheckQuorum", "resign"), noSenderDies());
    }

    @Test
    void aLeaderThatWaitsForEverForANewReplica() throws Exception {
        assertFound("PROGRESS", Patch.emptied(CLUSTER + "leader/voters/VoterReconfigurer", "abandonDeadOffer"));
    }

    @Test
    void aVoterThatIsSentNothing() throws Exception {
        var none = new MethodInsnNode(Opcodes.INVOKESTATIC, "java/util/List", "of", "()Ljava/util/List;", true);
        assertFound("PROGRESS", Patch.result("idem/testkit/cluster/ModelReplica", "neglected", none));
    }

    @Test
    void aDeposedLeaderThatAnswersReads() throws Exception {
        var done = new MethodInsnNode(
                Opcodes.INVOKESTATIC, FUTURE, "completedFuture", "(Ljava/lang/Object;)L" + FUTURE + ";");
        assertShown(
                "leadersThatAreCutOffFromTheOtherNodes",
                "P2: a read showed",
                Patch.result(CLUSTER + "consensus/Quorum", "confirmsLedger", new InsnNode(Opcodes.ACONST_NULL), done));
    }

    @Test
    void aDrainThatTrustsTheRecordedHolders() throws Exception {
        assertShown(
                "drainAfterAHolderLostItsCopies",
                "one copy",
                always(CLUSTER + "leader/nodes/DrainAudit", "wasReadBack"));
    }

    @Test
    void repairThatWaitsForACommitAfterEachCopy() throws Exception {
        assertShown(
                "drainWithASlowLog",
                "the copies did not come",
                Patch.number(CLUSTER + "store/Repairer", "repairMore", 256, 32));
    }

    @Test
    void repairsThatAllShareANarrowWindow() throws Exception {
        Patch noRoomNeeded = Patch.prologue(
                CLUSTER + "store/FetchWindow",
                "beginRepair",
                new InsnNode(Opcodes.ICONST_0),
                new VarInsnNode(Opcodes.ISTORE, 1));
        Patch noHeapNeeded = Patch.number(CLUSTER + "store/DiskService", "fetchInTurn", 16 << 20, 0);
        Patch fixedTime = Patch.result(CLUSTER + "store/FetchProgress", "bytes", new InsnNode(Opcodes.LCONST_0));
        Patch noPatience = Patch.result(CLUSTER + "store/FetchProgress", "awaitsAnyOf", new InsnNode(Opcodes.ICONST_0));
        Patch wholePieces = Patch.result(CLUSTER + "store/FetchWindow", "repairPieceBytes", new LdcInsnNode(1 << 20));
        assertShown(
                "repairFromSlowHolders",
                "the first copies did not come",
                noRoomNeeded,
                noHeapNeeded,
                fixedTime,
                noPatience,
                wholePieces);
        // The bound on the heap, longer waits and small pieces hide this bug, so the window must do without them.
        assertThat(PatchedIdem.<Optional<String>>run(
                        List.of(noHeapNeeded, fixedTime, noPatience, wholePieces),
                        OldBugs.class,
                        "repairFromSlowHolders"))
                .isEmpty();
    }

    @Test
    void pairsThatEachFindTheirWayAlone() throws Exception {
        assertShown(
                "callsAcrossBrokenLinks",
                "the last answer did not come",
                Patch.emptied(CLUSTER + "overlay/Router", "sweep"));
    }

    @Test
    void aSpareThatIsOfferedReplicaAfterReplica() throws Exception {
        assertShown(
                "soleSpareThatKeepsDying",
                "leaders their terms",
                always(CLUSTER + "leader/voters/VoterReconfigurer", "hasWaited"));
    }

    private static Patch always(String owner, String method) {
        return Patch.result(owner, method, new InsnNode(Opcodes.ICONST_1));
    }

    /** A leader also resigns over a dead sender, which is another bug. */
    private static Patch noSenderDies() {
        return Patch.result("idem/testkit/cluster/ModelReplica", "losesSender", new InsnNode(Opcodes.ICONST_0));
    }

    private static void assertFound(String symptom, Patch... bug) throws Exception {
        Optional<String> breach = PatchedIdem.run(List.of(bug), OldBugs.class, "search");
        System.out.println(bug[0].method() + ": " + breach.orElse("not found"));
        assertThat(breach).get().asString().contains(symptom);
    }

    private static void assertShown(String schedule, String symptom, Patch... bug) throws Exception {
        assertThat(OldBugs.class.getMethod(schedule).invoke(null)).isEqualTo(Optional.empty());
        Optional<String> breach = PatchedIdem.run(List.of(bug), OldBugs.class, schedule);
        assertThat(breach).get().asString().contains(symptom);
    }
}
