package idem.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a new cluster of one node, in a new folder. */
abstract class OnOneNode {
    @TempDir
    Path folder;

    OneNode node;

    @BeforeEach
    void startNode() throws IOException {
        node = new OneNode(folder);
    }

    @AfterEach
    void stopNode() throws IOException {
        node.close();
    }
}
