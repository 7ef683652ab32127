package idem.cli.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.ObjectIds;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TroubleOwnersTest {
    @ParameterizedTest
    @ValueSource(strings = {"Many$Ueberlauf", "Many$Überlauf", "保険.超過", "Over€"})
    void aFailureThatLostItsMessageIsRecognizedWhateverItsClassIsCalled(String exception) {
        List<Failure> failures = IntStream.rangeClosed(0, Outcome.MOST_MESSAGES)
                .mapToObj(id -> new Failure(id, "m" + id, "go", exception + ": zu viel", "Many.java:7"))
                .toList();
        Account account = Account.of(new Outcome(List.of(), new Children(0, 0, 0), Map.of(), failures, List.of()));
        List<String> whole = failures.stream().map(Failure::describe).toList();

        assertThat(new TroubleOwners(account).differencesFrom(whole, new BitSet(), false))
                .isEmpty();
        assertThat(Troubles.reworded(whole, account.troubles())).isEqualTo(account.troubles());
    }

    @Test
    void aDeepDescendantsFailureIsLeftToThePartThatHasItsAncestor() {
        String name = ObjectIds.childName(ObjectIds.child(0, 0), "europe/total" + "/0".repeat(1_000), 0);
        var owners = new TroubleOwners(Account.of(new Outcome(
                List.of(new History("europe/total", 0, 0, new byte[0])),
                new Children(1, 1, 0),
                Map.of(),
                List.of(new Failure(1, name, "go", "java.lang.Error", "")),
                List.of())));

        assertThat(owners.differencesFrom(List.of(), new BitSet(), false)).isEmpty();
        assertThat(owners.differencesFrom(List.of(), BitSet.valueOf(new long[] {1}), false))
                .hasSize(1);
    }
}
