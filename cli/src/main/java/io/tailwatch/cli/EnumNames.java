package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Enum constants as users type them: in lower case, with hyphens. */
final class EnumNames {
    private EnumNames() {}

    static <E extends Enum<E>> E parse(String option, String typed, E[] choices) {
        return Arrays.stream(choices)
                .filter(choice -> of(choice).equalsIgnoreCase(typed.replace('_', '-')))
                .findFirst()
                .orElseThrow(() -> new BadInputException("%s is '%s', but must be one of %s"
                        .formatted(
                                option,
                                typed,
                                Arrays.stream(choices).map(EnumNames::of).collect(Collectors.joining(", ")))));
    }

    static Measure measure(@Nullable String typed) {
        return Measure.named(typed).orElseThrow(() -> new BadInputException("--measure must be " + Measure.CHOICES));
    }

    private static String of(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
