package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.positions.JsonScalars.Kind;
import io.tailwatch.model.FixQuality;
import io.tailwatch.roads.PositionFields;
import io.tailwatch.roads.PositionFields.Field;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON batch whose values are all {@link JsonScalars plain}, straight from its bytes. It gives any other position to
 * {@link PositionsJson}, and gives up on any other envelope or on bad JSON. See journal/small-json-requests.md.
 */
final class FlatPositions {
    private static final int MOST_FIELDS = 32;
    private static final int LONGEST_NAME = 100;

    private final JsonScalars in;
    private final StatedBatch batch;

    // Of each field of the last position: where the bytes before its value lie, how many they are, and what they mean.
    private final int[] leads = new int[2 * MOST_FIELDS];
    private final @Nullable FieldMeaning[] meanings = new FieldMeaning[MOST_FIELDS];

    FlatPositions(byte[] json, StatedBatch batch) {
        in = new JsonScalars(json);
        this.batch = batch;
    }

    /** If it gives false, the batch is of no use. */
    boolean read(LongConsumer onTick) {
        if (!in.take('{')) {
            return false;
        }
        boolean listed = false;
        do {
            String name = name();
            if ("positions".equals(name)) {
                if (listed || !list()) {
                    return false;
                }
                listed = true;
            } else if (name == null || !fieldOfEnvelope(name, onTick)) {
                return false;
            }
        } while (in.take(','));
        return listed && in.take('}') && in.peek() < 0;
    }

    /** With its colon. */
    private @Nullable String name() {
        return in.next() == Kind.STRING && in.end - in.start <= LONGEST_NAME && in.take(':') ? in.text() : null;
    }

    private boolean fieldOfEnvelope(String name, LongConsumer onTick) {
        Kind kind = in.next();
        if (in.peek() != ',' && in.peek() != '}') {
            return false;
        }
        if (name.equals("tick") && kind == Kind.WHOLE && batch.tick == null) {
            onTick.accept(batch.setTick(in.text()));
            return true;
        }
        if (name.equals(StatedBatch.MAX_AGE) && kind == Kind.WHOLE && batch.maxAgeMillis == BatchTime.STRICT) {
            batch.setMaxAge(in.text());
            return true;
        }
        return kind != Kind.OTHER
                && !name.equals("tick")
                && !name.equals(StatedBatch.MAX_AGE)
                && FieldMeaning.of(name).asTime() != OwnTime.Naming.SURELY;
    }

    private boolean list() {
        if (!in.take('[')) {
            return false;
        }
        do {
            if (in.peek() != '{' || !position()) {
                return false;
            }
        } while (in.take(','));
        return in.take(']');
    }

    private boolean position() {
        int start = in.at;
        batch.beginPosition();
        if (!flatFields()) {
            batch.beginPosition();
            in.at = PositionsJson.readFields(in.bytes, start, batch);
            if (in.at < 0) {
                return false;
            }
        }
        batch.endPosition();
        return true;
    }

    private boolean flatFields() {
        for (int place = 0; place < MOST_FIELDS; place++) {
            FieldMeaning meaning = meanings[place];
            if (meaning == null || !in.takeSameAs(leads[2 * place], leads[2 * place + 1])) {
                if (place > 0 && in.take('}')) {
                    return true;
                }
                meaning = newLead(place);
            }
            Kind kind = meaning == null ? Kind.OTHER : in.next();
            if (kind == Kind.OTHER) {
                return false;
            }
            note(Objects.requireNonNull(meaning), kind);
        }
        return false;
    }

    private @Nullable FieldMeaning newLead(int place) {
        int start = in.at;
        String name = in.take(place == 0 ? '{' : ',') ? name() : null;
        meanings[place] = name == null ? null : FieldMeaning.of(name);
        leads[2 * place] = start;
        leads[2 * place + 1] = in.at - start;
        return meanings[place];
    }

    private void note(FieldMeaning meaning, Kind kind) {
        boolean isNumber = kind == Kind.WHOLE || kind == Kind.DECIMAL;
        Field field = meaning.field();
        FixQuality quality = meaning.quality();
        if (field != null) {
            if (field != Field.VEHICLE_NAME || kind == Kind.STRING) {
                set(field, kind);
                batch.noteField(field, meaning.name());
            }
        } else if (meaning.isTick()) {
            batch.noteOwnTick(text(kind));
        } else if (quality != null) {
            if (!isNumber || !quality.isGoodAccuracy(in.value())) {
                batch.noteFault(quality.fault(meaning.name(), text(kind)));
            }
        } else if (meaning.asTime() != OwnTime.Naming.NO) {
            batch.noteTime(meaning, isNumber ? OwnTime.of(in.value()) : OwnTime.of(meaning.name(), text(kind)));
        }
    }

    private void set(Field field, Kind kind) {
        PositionFields fields = batch.fields;
        if (kind == Kind.WHOLE) {
            fields.set(field, in.whole());
        } else if (kind == Kind.STRING && field == Field.VEHICLE) {
            fields.setVehicle(in.text());
        } else if (kind != Kind.DECIMAL || !fields.setIfMeasure(field, in.value())) {
            fields.set(
                    field, field == Field.VEHICLE_NAME ? in.text() : text(kind).strip());
        }
    }

    private String text(Kind kind) {
        return kind == Kind.NULL ? "" : in.text();
    }
}
