package io.tailwatch.region;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Builds the matching code again with its size thresholds turned down, so that a few dozen vehicles make its mechanisms meet.
 * The thresholds are constants, which the compiler copies to where they are used, so it takes the source.
 */
public final class SmallThresholds {
    private static final List<String> MODULES = List.of("roads", "paths", "engine", "region");
    private static final Path THRESHOLDS = Path.of("src/test/resources/fuzz/thresholds.txt");

    /** Each loader has its own. */
    private static long block;

    private SmallThresholds() {}

    static void chooseFor(long seedBlock) {
        block = seedBlock;
    }

    /** All classes have small thresholds in a third of the blocks of seeds, and about four in five in the others. */
    public static boolean applyTo(String className) {
        return block % 3 == 0 || new SplittableRandom(block * 1_000_003 + className.hashCode()).nextInt(5) > 0;
    }

    /** Gives the folder of classes. */
    static Path build(Path folder) throws IOException {
        List<Path> sources = new ArrayList<>();
        for (String module : MODULES) {
            Path from = Path.of("..", module, "src/main/java");
            try (Stream<Path> files = Files.walk(from)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Path copy = folder.resolve(from.relativize(file));
                    Files.createDirectories(copy.getParent());
                    sources.add(Files.copy(file, copy));
                }
            }
        }
        for (String line : Files.readAllLines(THRESHOLDS)) {
            if (!line.isBlank() && !line.startsWith("#")) {
                turnDown(line, sources);
            }
        }
        Path classes = folder.resolve("classes");
        Stream<String> options = Stream.of(
                "-nowarn",
                "-proc:none",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                classes.toString());
        String[] arguments =
                Stream.concat(options, sources.stream().map(Path::toString)).toArray(String[]::new);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .as("the compiler's exit code")
                .isZero();
        return classes;
    }

    private static void turnDown(String line, List<Path> sources) throws IOException {
        String[] classAndRest = line.split(" ", 2);
        boolean isExpression = line.contains(" => ");
        String[] usualAndSmall = classAndRest[1].split(isExpression ? " => " : " ", 2);
        Path file = sources.stream()
                .filter(source -> source.endsWith(classAndRest[0] + ".java"))
                .findAny()
                .orElseThrow(() -> new AssertionError("There is no class for " + line));
        Matcher usual = Pattern.compile(
                        isExpression
                                ? "()(" + Pattern.quote(usualAndSmall[0]) + ")"
                                : "(static final \\w+ " + usualAndSmall[0] + " = )([^;]+)")
                .matcher(Files.readString(file));
        assertThat(usual.find()).as("whether the code has %s", line).isTrue();
        Files.writeString(
                file,
                usual.replaceAll("$1(%s.applyTo(\"%s\") ? %s : $2)"
                        .formatted(SmallThresholds.class.getName(), classAndRest[0], usualAndSmall[1])));
    }

    /** It loads the tests anew too, so that they use those classes. */
    static URLClassLoader loaderOf(Path classes) throws IOException {
        List<URL> urls = new ArrayList<>(List.of(classes.toUri().toURL()));
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}
