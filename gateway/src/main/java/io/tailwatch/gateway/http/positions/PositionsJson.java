package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.FieldMeaning;
import io.tailwatch.model.fix.FixQuality;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.model.fix.PositionFields;
import io.tailwatch.model.fix.PositionFields.Field;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the JSON body of {@code POST /v1/positions} in one pass. */
final class PositionsJson {
    private static final int MOST_EXPECTED = 32;

    private static final JsonFactory FACTORY = JsonFactory.builder()
            // Python writes NaN for a missing number, most often in a field that is ignored.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            // Each field refuses a long number by itself. The parser would refuse the whole batch.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(StreamReadConstraints.DEFAULT_MAX_STRING_LEN)
                    .build())
            .build();

    private final JsonParser in;
    private final StatedBatch batch;

    /** The names of the last position, in order. The next has the same as a rule, and comparing is quicker than looking up. */
    private final @Nullable FieldMeaning[] expected = new FieldMeaning[MOST_EXPECTED];

    private PositionsJson(JsonParser in, StatedBatch batch) {
        this.in = in;
        this.batch = batch;
    }

    /** @param onTick hears the tick that the batch names as soon as it has been read */
    static StatedBatch read(Body json, RoadGraph graph, Schedule schedule, LongConsumer onTick) {
        var batch = new StatedBatch(graph, schedule);
        try (JsonParser in = FACTORY.createParser(json)) {
            new PositionsJson(in, batch).envelope(onTick);
            return batch;
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    private void envelope(LongConsumer onTick) throws IOException {
        if (in.nextToken() != JsonToken.START_OBJECT) {
            throw new Refusal(400, "the body must be a JSON object with tick and positions");
        }
        boolean listed = false;
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            in.nextToken();
            if ((name.equals("tick") && batch.tick != null)
                    || (name.equals("positions") && listed)
                    || (name.equals(StatedBatch.MAX_AGE) && batch.maxAgeMillis != BatchTime.STRICT)) {
                throw new Refusal(400, name + " is given twice");
            } else if (name.equals("tick") && !text().isBlank()) {
                onTick.accept(batch.setTick(text()));
            } else if (name.equals(StatedBatch.MAX_AGE) && !text().isBlank()) {
                batch.setMaxAge(text());
            } else if (name.equals("positions")) {
                list();
                listed = true;
            } else if (FieldMeaning.of(name).asTime() == OwnTime.Naming.SURELY
                    && batch.batchTimes.size() < StatedBatch.MOST_TIMES_A_POSITION) {
                OwnTime time = OwnTime.read(name, in);
                if (time != null) {
                    batch.batchTimes.put(name, time);
                }
            }
            in.skipChildren();
        }
        if (in.nextToken() != null) {
            throw new Refusal(400, "the body goes on after its JSON object; send one batch a request");
        }
        if (!listed) {
            throw new Refusal(400, "positions is missing");
        }
    }

    /** Empty for null. */
    private String text() throws IOException {
        return in.hasToken(JsonToken.VALUE_NULL) ? "" : in.getText();
    }

    private void list() throws IOException {
        if (!in.hasToken(JsonToken.START_ARRAY)) {
            throw new Refusal(400, "positions must be an array");
        }
        while (in.nextToken() != JsonToken.END_ARRAY) {
            batch.beginPosition();
            if (in.hasToken(JsonToken.START_OBJECT)) {
                fields();
            } else {
                in.skipChildren();
                batch.noteFault("a position must be a JSON object");
            }
            batch.endPosition();
        }
    }

    private void fields() throws IOException {
        int place = 0;
        for (FieldMeaning meaning = nextName(0); meaning != null; meaning = nextName(++place % MOST_EXPECTED)) {
            in.nextToken();
            if (meaning.field() != null) {
                set(meaning.field(), meaning.name());
            } else if (meaning.isTick()) {
                batch.noteOwnTick(text());
            } else if (meaning.quality() != null) {
                batch.noteFault(meaning.quality()
                        .fault(meaning.name(), in.currentToken().isStructStart() ? unwrapped() : text()));
            } else if (meaning.asTime() != OwnTime.Naming.NO) {
                batch.noteTime(meaning, OwnTime.read(meaning.name(), in));
            }
            in.skipChildren();
        }
    }

    /** Null at the position's end. */
    private @Nullable FieldMeaning nextName(int place) throws IOException {
        FieldMeaning usual = expected[place];
        if (usual == null) {
            in.nextToken();
        } else if (in.nextFieldName(usual.quoted())) {
            return usual;
        }
        expected[place] = in.hasToken(JsonToken.FIELD_NAME) ? FieldMeaning.of(in.currentName()) : null;
        return expected[place];
    }

    private void set(Field field, String name) throws IOException {
        PositionFields fields = batch.fields;
        if (field == Field.VEHICLE_NAME && !in.hasToken(JsonToken.VALUE_STRING)) {
            return;
        }
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            fields.set(field, name, in.getLongValue());
        } else if (in.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !in.isNaN()) {
            fields.set(field, name, in.getTextCharacters(), in.getTextOffset(), in.getTextLength());
        } else if (in.hasToken(JsonToken.VALUE_STRING) && field == Field.VEHICLE) {
            fields.setVehicle(in.getText());
        } else if (in.currentToken().isStructStart()) {
            fields.set(field, name, skipStructure());
        } else {
            fields.set(field, name, field == Field.VEHICLE_NAME ? text() : text().strip());
        }
        batch.noteField(field, name);
    }

    /** The text that an object only wraps, or else as {@link #skipStructure}. */
    private String unwrapped() throws IOException {
        if (!in.hasToken(JsonToken.START_OBJECT)) {
            return skipStructure();
        }
        String text = "";
        for (int count = 0; in.nextToken() == JsonToken.FIELD_NAME; count++) {
            boolean wraps = count == 0 && FixQuality.isWrapper(in.currentName());
            text = in.nextToken().isScalarValue() && wraps ? text() : "{...}";
            in.skipChildren();
        }
        return text;
    }

    /** Returns a text that stands for the object or array, and is empty if that is. */
    private String skipStructure() throws IOException {
        String opening = in.getText();
        boolean isEmpty = true;
        while (!in.nextToken().isStructEnd()) {
            isEmpty = false;
            in.skipChildren();
        }
        return isEmpty ? "" : opening + "..." + in.getText();
    }
}
