package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code deploy/idem.sbatch} asks of Idem when its job is requeued. Slurm's commands and Idem are stand-ins. */
@Timeout(120)
class SlurmScriptTest {
    private static final int KILLED = 143;
    private static final String SUBMIT = "submit --key slurm-7 hello --out results";

    @TempDir
    Path folder;

    @BeforeEach
    void writeStandIns() throws IOException {
        script("scontrol", "echo $3");
        script("srun", "while [[ $1 == --* ]]; do shift; done; exec \"$@\"");
        script("idem", """
                case $1 in
                  cluster) mkdir "$IDEM_CLUSTER" ;;
                  status) grep -q '^node' calls && { [ -z "$WIPED" ] || grep -q found calls; } && echo '1 of 1'; exit ;;
                  submit) mkdir -p results; touch results/part; echo "$*" >>calls; exit "$CODE" ;;
                esac
                echo "${*//$PWD/}" >>calls""");
    }

    @Test
    void onTheSameMachinesItCarriesOn() throws Exception {
        assertThat(job("a", KILLED, false))
                .containsExactly("cluster init a:7700", "node --address a:7700 --data /idem-7-a --found", SUBMIT);

        assertThat(job("a", 0, false)).containsExactly("node --address a:7700 --data /idem-7-a", SUBMIT);
        assertThat(folder.resolve("results.before-7.1")).doesNotExist();
    }

    @Test
    void onOtherMachinesItStartsAgainAndKeepsWhatItHadFetched() throws Exception {
        job("a", KILLED, false);

        assertThat(job("b", 0, false))
                .containsExactly("cluster init b:7700", "node --address b:7700 --data /idem-7.1-b --found", SUBMIT);
        assertThat(folder.resolve("results.before-7.1/part")).exists();
    }

    @Test
    void soItDoesIfTheMachinesHaveLostTheirData() throws Exception {
        job("a", KILLED, false);

        assertThat(job("a", 0, true)).endsWith("node --address a:7700 --data /idem-7.1-a --found", SUBMIT);
    }

    /** Runs the job once, with a submission that ends with {@code code}, and returns its calls. */
    private List<String> job(String host, int code, boolean wiped) throws Exception {
        Path calls = Files.writeString(folder.resolve("calls"), "");
        Path script = Path.of("../../deploy/idem.sbatch").toAbsolutePath();
        var job = new ProcessBuilder("bash", script.toString(), "hello", "--out", "results")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile());
        job.environment().put("PATH", folder + ":" + System.getenv("PATH"));
        job.environment().put("IDEM", folder.resolve("idem").toString());
        job.environment().put("IDEM_SCRATCH", folder.toRealPath().toString());
        job.environment().put("IDEM_PATIENCE", wiped ? "3" : "60");
        job.environment().put("SLURM_JOB_ID", "7");
        job.environment().put("SLURM_JOB_NODELIST", host);
        job.environment().put("CODE", Integer.toString(code));
        job.environment().put("WIPED", wiped ? "yes" : "");
        assertThat(job.start().waitFor())
                .as(Files.readString(folder.resolve("log")))
                .isEqualTo(code);
        return Files.readAllLines(calls);
    }

    private void script(String name, String body) throws IOException {
        Path file = Files.writeString(folder.resolve(name), "#!/usr/bin/env bash\n" + body + "\n");
        assertThat(file.toFile().setExecutable(true)).isTrue();
    }
}
