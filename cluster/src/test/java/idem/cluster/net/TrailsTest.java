package idem.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The places are those drawn in {@link Grid}. */
class TrailsTest {
    private final List<Address> nodes = IntStream.range(0, 16)
            .mapToObj(place -> new Address("127.0.0.1", 7000 + place))
            .toList();
    private final Grid grid = new Grid(nodes, nodes, List.of(), true);
    private final Trails trails = new Trails();

    private Path path(int... places) {
        return Path.of(IntStream.of(places).mapToObj(nodes::get).toList());
    }

    private void confirm(int... places) {
        trails.confirm(nodes.get(places[places.length - 1]), path(places));
    }

    @Test
    void onlyTrailsThatEndBesideThePeerLeadOnToIt() {
        confirm(3, 1, 0);
        confirm(3, 5, 8);
        confirm(3, 10);
        assertThat(trails.towards(nodes.get(6), grid, 9)).containsExactlyInAnyOrder(path(3, 1, 0, 6), path(3, 5, 8, 6));

        trails.doubt(nodes.get(0));
        assertThat(trails.towards(nodes.get(6), grid, 9)).containsExactly(path(3, 5, 8, 6));
    }

    @Test
    void noneIsOfferedThatWouldGoRoundOrBeTooLong() {
        confirm(3, 7, 6, 0);
        confirm(3, 1, 4, 9, 11, 8);
        assertThat(trails.towards(nodes.get(6), grid, 9)).isEmpty();
    }
}
