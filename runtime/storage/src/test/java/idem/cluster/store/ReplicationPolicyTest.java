package idem.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicationPolicyTest {
    private static final RetentionClass DURABLE = new RetentionClass.Durable();
    private static final Set<Integer> FIVE = Set.of(0, 1, 2, 3, 4);

    @ParameterizedTest
    @CsvSource({"1,1,1", "2,2,2", "3,2,3", "4,3,4", "5,3,4", "6,3,5", "8,3,5"})
    void whatIsSavedIsOnEveryMajorityOfTheVoters(int machines, int leastSynced, int kept) {
        List<Integer> voters = IntStream.range(0, Math.min(5, machines)).boxed().toList();
        ReplicationPolicy policy = policy(machines, Set.copyOf(voters), Set.of(), Set.of());
        List<List<Integer>> quorums =
                subsets(machines).stream().filter(policy.quorum()::isMetBy).toList();
        List<List<Integer>> majorities = subsets(voters.size()).stream()
                .filter(some -> some.size() > voters.size() / 2)
                .toList();

        assertThat(quorums)
                .allMatch(quorum -> majorities.stream().noneMatch(majority -> Collections.disjoint(quorum, majority)))
                .containsAll(majorities);
        assertThat(quorums.stream().mapToInt(List::size).min()).hasValue(leastSynced);
        assertThat(placed(policy, machines)).hasSize(kept).hasSize(policy.mostCopies());
    }

    @Test
    void aGroupOnOneMachineSavesOnAMajorityOfItsDisks() {
        List<Disk> disks = IntStream.range(0, 3)
                .mapToObj(id -> new Disk(id, new Address("host", 1 + id), "host"))
                .toList();
        var policy = new ReplicationPolicy(
                disks.stream().map(disk -> new Site(disk, true, false, true)).toList(), 0, 0);

        assertThat(subsets(3)).allMatch(some -> policy.quorum().isMetBy(some) == some.size() >= 2);
        assertThat(policy.target(DURABLE).additions(List.of(), disks)).isEqualTo(disks);
        assertThat(policy.spares(List.of(0, 1), 3, _ -> true)).containsExactly(disks.getLast());
    }

    @Test
    void anyOneVoterCanBeReplacedByAnEmptyOneWithoutAnyCopying() {
        List<Integer> holders = placed(policy(12, FIVE, Set.of(), Set.of()), 12);
        assertThat(holders).containsExactlyInAnyOrder(11, 4, 3, 2, 1);

        for (int lost : FIVE) {
            Set<Integer> next = Set.copyOf(
                    FIVE.stream().map(voter -> voter == lost ? 5 : voter).toList());
            List<Integer> left = holders.stream().filter(disk -> disk != lost).toList();
            assertThat(policy(12, next, Set.of(lost), Set.of()).quorum().isMetBy(left))
                    .isTrue();
        }
    }

    @Test
    void votersThatAreDownOrHaveNotJoinedStillCount() {
        assertThat(policy(8, FIVE, Set.of(2, 3, 4), Set.of()).quorum().isMetBy(List.of(0, 1, 5, 6, 7)))
                .isFalse();
        List<Site> joined = List.of(new Site(disk(0), true, false, true), new Site(disk(1), true, false, true));
        assertThat(new ReplicationPolicy(joined, 3, 3).canSave()).isFalse();
        assertThat(new ReplicationPolicy(joined, 1, 1).canSave()).isTrue();
    }

    @Test
    void aDrainingVoterTakesACopyOnlyIfTheMajorityNeedsIt() {
        assertThat(placed(policy(5, FIVE, Set.of(), Set.of(4)), 5)).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(placed(policy(5, FIVE, Set.of(), Set.of(2, 3, 4)), 5)).containsExactlyInAnyOrder(0, 1, 4);
    }

    @Test
    void aDrainLeavesAMajorityOfTheVotersWithACopy() {
        CopyRule rule = policy(8, FIVE, Set.of(), Set.of(7)).afterDrains();

        assertThat(rule.isMetBy(List.of(0, 1, 5, 6, 7))).isFalse();
        assertThat(rule.isMetBy(List.of(0, 1, 2))).isTrue();
    }

    @Test
    void aShortageOfVotersIsNamedThoughOtherDisksHaveRoom() {
        CopyRule quorum = policy(8, FIVE, Set.of(), Set.of()).quorum();

        assertThat(quorum.shortage(Set.of(0, 1, 5, 6, 7), "full")).isEmpty();
        assertThat(quorum.shortage(Set.of(0, 1, 2), "full").orElseThrow())
                .startsWith("fewer than 3 of the voters' machines can store any more (full)");
    }

    @Test
    void aCheckpointGoesToAnyThreeMachines() {
        ReplicationPolicy policy = policy(12, FIVE, Set.of(), Set.of());
        var retentionClass = new RetentionClass.Checkpoint(1, 1);

        assertThat(policy.target(retentionClass).additions(List.of(), lastFirst(12)))
                .extracting(Disk::id)
                .containsExactly(11, 10, 9);
        assertThat(policy.quorum(retentionClass).isMetBy(List.of(10, 11))).isTrue();
    }

    /** The first servers vote, and the last is down. */
    @ParameterizedTest
    @CsvSource({"aabcb, 5, false", "aabcb, 4, true", "aaabcb, 5, true", "aabccb, 4, false"})
    void aServerThatIsDownAllowsASecondReplicaInAZoneOnlyAsOneOfFiveVoters(String zones, int voters, boolean surplus) {
        List<Site> sites = IntStream.range(0, zones.length())
                .mapToObj(id -> new Site(
                        disk(id), id < zones.length() - 1, false, id < voters, true, zones.substring(id, id + 1)))
                .toList();
        List<Integer> others = IntStream.range(1, voters)
                .filter(id -> sites.get(id).live())
                .boxed()
                .toList();

        assertThat(new ReplicationPolicy(sites, 0, 0).isSurplusReplica(0, others))
                .isEqualTo(surplus);
    }

    /** The first server is down and has lost its replica, and both of zone b are drained. */
    @Test
    void aDrainedZoneDoesNotKeepTwoOfFourVoters() {
        List<Site> sites = IntStream.range(0, 5)
                .mapToObj(id ->
                        new Site(disk(id), id > 0, id == 2 || id == 3, id > 0, true, "aabbc".substring(id, id + 1)))
                .toList();
        var policy = new ReplicationPolicy(sites, 0, 0);

        assertThat(policy.isSurplusReplica(2, List.of(1, 3, 4)) || policy.isSurplusReplica(3, List.of(1, 2, 4)))
                .as("a replica of the drained zone is surplus")
                .isTrue();
    }

    private static List<Integer> placed(ReplicationPolicy policy, int machines) {
        return policy.target(DURABLE).additions(List.of(), lastFirst(machines)).stream()
                .map(Disk::id)
                .toList();
    }

    private static List<Disk> lastFirst(int machines) {
        return IntStream.range(0, machines)
                .mapToObj(ReplicationPolicyTest::disk)
                .toList()
                .reversed();
    }

    private static ReplicationPolicy policy(
            int machines, Set<Integer> voters, Set<Integer> down, Set<Integer> draining) {
        return new ReplicationPolicy(
                IntStream.range(0, machines)
                        .mapToObj(id ->
                                new Site(disk(id), !down.contains(id), draining.contains(id), voters.contains(id)))
                        .toList(),
                0,
                0);
    }

    private static Disk disk(int id) {
        return new Disk(id, new Address("host" + id, 1), "m" + id);
    }

    private static List<List<Integer>> subsets(int size) {
        return IntStream.range(0, 1 << size)
                .mapToObj(bits -> IntStream.range(0, size)
                        .filter(i -> (bits >> i & 1) == 1)
                        .boxed()
                        .toList())
                .toList();
    }
}
