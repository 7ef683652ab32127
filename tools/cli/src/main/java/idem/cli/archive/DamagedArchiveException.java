package idem.cli.archive;

/** One result of an archive is missing or altered, which need not keep anyone from the others. */
public final class DamagedArchiveException extends RuntimeException {
    DamagedArchiveException(String message) {
        super(message);
    }
}
