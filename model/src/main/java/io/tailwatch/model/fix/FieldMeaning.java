package io.tailwatch.model.fix;

import com.fasterxml.jackson.core.io.SerializedString;
import io.tailwatch.model.fix.PositionFields.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What a name in a position stands for. Nothing, if it is ignored. */
public record FieldMeaning(
        String name,
        SerializedString quoted,
        @Nullable Field field,
        boolean isTick,
        OwnTime.Naming asTime,
        @Nullable FixQuality quality) {
    private static final int MOST_KEPT = 1024;
    private static final int LONGEST_KEPT_NAME = 100;

    /** Shared, since the patterns that a batch's names must pass cost as much as dozens of positions. */
    private static final Map<String, FieldMeaning> KEPT = new ConcurrentHashMap<>();

    public static FieldMeaning of(String name) {
        FieldMeaning known = KEPT.get(name);
        if (known != null) {
            return known;
        }
        if (KEPT.size() > MOST_KEPT) {
            KEPT.clear();
        }
        return name.length() > LONGEST_KEPT_NAME ? find(name) : KEPT.computeIfAbsent(name, FieldMeaning::find);
    }

    private static FieldMeaning find(String name) {
        return new FieldMeaning(
                name,
                new SerializedString(name),
                Field.named(name),
                name.equals("tick"),
                OwnTime.naming(name),
                FixQuality.named(name));
    }
}
