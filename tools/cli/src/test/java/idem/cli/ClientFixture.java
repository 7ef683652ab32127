package idem.cli;

import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * What a client needs: a cluster of real nodes, a jar with {@code Pricing}, and an {@code idem} command. That runs the
 * tests' classes, and adds the id of each process that it starts to the file {@code pids}.
 */
record ClientFixture(LocalCluster cluster, Path jar, Path command, Path pids) implements AutoCloseable {
    static ClientFixture start(Path folder) throws IOException, InterruptedException {
        Path jar = folder.resolve("pricing.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Pricing", jar);
        Path pids = Files.createFile(folder.resolve("pids"));
        Path command = writeCommand(folder, pids);
        return new ClientFixture(
                LocalCluster.start(1, NodeOptions.sharing(1).withHeapMiB(512).withCores(2)), jar, command, pids);
    }

    static Path writeCommand(Path folder, Path pids) throws IOException {
        Path command = Files.writeString(folder.resolve("idem"), """
                #!/bin/sh
                echo $$ >>'%s'
                exec '%s/bin/java' -Xss8m -Xmx512m -XX:TieredStopAtLevel=1 '@%s' -cp '%s' idem.cli.IdemCommand "$@"
                """.formatted(
                        pids,
                        System.getProperty("java.home"),
                        Path.of("../../runtime/verifier/src/main/resources/idem/verifier/jvm.options")
                                .toAbsolutePath(),
                        System.getProperty("java.class.path")));
        return Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
    }

    @Override
    public void close() throws IOException {
        cluster.close();
    }
}
