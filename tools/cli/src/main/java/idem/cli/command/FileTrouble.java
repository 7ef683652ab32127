package idem.cli.command;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Puts a file's failure into words. For the commonest ones, the JDK gives only a class name and the path. */
public final class FileTrouble {
    private FileTrouble() {}

    public static String reason(IOException failure) {
        return switch (failure) {
            case NoSuchFileException _ -> "no such file or folder";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _, NotDirectoryException _ -> "a file is in the way";
            case DirectoryNotEmptyException _ -> "the folder is not empty";
            case CharacterCodingException _ -> "it is not text";
            case FileSystemException other -> Objects.requireNonNullElse(other.getReason(), other.toString());
            default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        };
    }

    /** A place that can't be written was badly chosen, unless its disk is only full. The JDK tells that by the text alone. */
    public static CommandException ofPlace(IOException failure, String message) {
        return reason(failure).matches("No space left on device|Dis[kc] quota exceeded")
                ? CommandException.runFailed(message)
                : CommandException.badUsage(message);
    }
}
