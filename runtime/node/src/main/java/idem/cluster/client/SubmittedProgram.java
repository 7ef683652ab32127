package idem.cluster.client;

import idem.cluster.ledger.Origin;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.program.PassedCode;

/** A program as a client hands it to the cluster. */
public sealed interface SubmittedProgram {
    Originals originals();

    /** See {@link Origin#codeSha256}. */
    String codeSha256();

    record Wired(CheckedProgram checked) implements SubmittedProgram {
        @Override
        public Originals originals() {
            return checked.originals();
        }

        @Override
        public String codeSha256() {
            return Origin.codeSha256Of(checked);
        }
    }

    /** One that can only find the run which has its key, since part of its input has been deleted. */
    record Repeated(Unwired program) implements SubmittedProgram {
        @Override
        public Originals originals() {
            return program.originals();
        }

        @Override
        public String codeSha256() {
            return program.codeSha256();
        }
    }

    /** One that only a node wires, since its input is in a bucket. */
    record Unwired(PassedCode code, RandomAccessInput input) implements SubmittedProgram {
        @Override
        public Originals originals() {
            return code.originals();
        }

        @Override
        public String codeSha256() {
            return Origin.codeSha256Of(code.originals(), code.classes());
        }
    }
}
