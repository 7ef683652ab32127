package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the documents from naming what no longer exists. The journal describes the past, so only its links are checked. */
class DocumentsTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Path JOURNAL = ROOT.resolve("journal");
    private static final List<Path> FILES = filesUnder(ROOT).toList();
    private static final List<Path> PAGES = endingIn(".md");
    private static final List<Path> SOURCES = endingIn(".java");
    private static final List<Path> CURRENT_PAGES =
            PAGES.stream().filter(page -> !page.startsWith(JOURNAL)).toList();

    @Test
    void everyLinkLeadsToAFileAndAHeading() {
        List<String> broken = new ArrayList<>();
        for (Path page : PAGES) {
            for (String link : matches("]\\((?!https?:)([^)\\s]+)\\)", prose(page))) {
                String[] fileAndHeading = link.split("#", 2);
                Path target = fileAndHeading[0].isEmpty() ? page : page.resolveSibling(fileAndHeading[0]);
                if (!Files.exists(target)
                        || (fileAndHeading.length == 2 && !anchorsOf(target).contains(fileAndHeading[1]))) {
                    broken.add(ROOT.relativize(page) + ": " + link);
                }
            }
        }
        assertThat(broken).isEmpty();
    }

    @Test
    void everyClassThatAPageNamesIsInTheCode() {
        Set<String> words = SOURCES.stream()
                .flatMap(source -> matches("\\b([A-Z]\\w+)", read(source)).stream())
                .collect(Collectors.toSet());
        List<String> unknown = new ArrayList<>();
        for (Path page : CURRENT_PAGES) {
            List<String> ownClasses = matches("(?:class|record|interface) (\\w+)", read(page));
            for (String name : matches("`((?:[a-z]+/)?[A-Z][a-z]\\w*)(?:\\.\\w+)?`", prose(page))) {
                boolean known = name.contains("/")
                        ? SOURCES.stream().anyMatch(source -> source.endsWith(name + ".java"))
                        : words.contains(name) || ownClasses.contains(name);
                if (!known) {
                    unknown.add(ROOT.relativize(page) + ": " + name);
                }
            }
        }
        assertThat(unknown).isEmpty();
    }

    @Test
    void everyCommandAndOptionThatAPageShowsExists() {
        List<String> shown = CURRENT_PAGES.stream()
                .flatMap(page -> matches("(?:\\./|`|\\$ )idem ([a-z][^`#&;|\\n]*)", read(page)).stream())
                .distinct()
                .toList();
        assertThat(shown).isNotEmpty().allSatisfy(line -> {
            String command = matches("^((?:cluster )?[a-z]+)", line).getFirst();
            String help =
                    Invocation.of((Object[]) (command + " --help").split(" ")).out();
            assertThat(help).startsWith("Usage: idem " + command);
            assertThat(matches("(--[a-z-]+)", line)).isSubsetOf(matches("(--[a-z-]+)", help));
        });
    }

    @Test
    void theJournalsIndexListsEveryEntry() {
        for (Path folder : List.of(JOURNAL, JOURNAL.resolve("bugs"))) {
            Path index = folder.resolve("README.md");
            assertThat(PAGES.stream()
                            .filter(page -> page.getParent().equals(folder) && !page.equals(index))
                            .map(page -> page.getFileName().toString()))
                    .isNotEmpty()
                    .isSubsetOf(matches("]\\(([^)]+)\\)", read(index)));
        }
    }

    @Test
    void theKnownIssuesAreTheBugsThatTestsMarkAsOpen() {
        assertThat(SOURCES.stream()
                        .filter(source -> !source.startsWith(ROOT.resolve("testing/bugs")))
                        .flatMap(source -> matches("@OpenBug\\(\\s*name = \"([^\"]+)", read(source)).stream())
                        .distinct())
                .containsExactlyInAnyOrderElementsOf(bugsIn(read(ROOT.resolve("docs/known-issues.md"))));
    }

    @Test
    void theReadmeNamesEachOpenBug() {
        assertThat(matches("(?m)^- `([^`]+)`: ", read(ROOT.resolve("README.md"))))
                .containsExactlyInAnyOrderElementsOf(bugsIn(read(ROOT.resolve("docs/known-issues.md"))));
    }

    private static List<String> bugsIn(String tables) {
        return matches("(?m)^\\| `([^`]+)` \\|", tables);
    }

    /** Spells each heading as a link to it must. */
    private static List<String> anchorsOf(Path page) {
        return matches("(?m)^#+ (.+)", prose(page)).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String prose(Path page) {
        return read(page).replaceAll("(?s)```.*?```", "");
    }

    private static List<String> matches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static List<Path> endingIn(String suffix) {
        return FILES.stream().filter(file -> file.toString().endsWith(suffix)).toList();
    }

    /** Leaves out what the build writes, and hidden folders. */
    private static Stream<Path> filesUnder(Path path) {
        if (!Files.isDirectory(path)) {
            return Stream.of(path);
        }
        return Stream.of(path.toFile().list((_, name) -> !name.equals("target") && !name.startsWith(".")))
                .flatMap(name -> filesUnder(path.resolve(name)));
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
