package io.tailwatch.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tailwatch.model.PositionBatch;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** The JSON body of {@code POST /v1/positions}. */
public final class PositionsJsonWriter {
    private static final int USUAL_POSITION_CHARS = 56;

    private PositionsJsonWriter() {}

    static byte[] write(PositionBatch batch) {
        StringBuilder json = new StringBuilder(USUAL_POSITION_CHARS * (batch.size() + 1));
        json.append("{\"tick\":").append(batch.tick()).append(",\"positions\":[");
        for (int i = 0; i < batch.size(); i++) {
            json.append(i == 0 ? "{\"vehicle\":" : ",{\"vehicle\":").append(batch.vehicles()[i]);
            appendName(json, batch.name(i));
            appendEdge(json, batch.edgeIds()[i], batch.offsetsDm()[i]);
            json.append('}');
        }
        return json.append("]}").toString().getBytes(StandardCharsets.UTF_8);
    }

    /** As a program that does not know names' numbers writes it. */
    public static byte[] writeWithNamesAlone(CoordinateBatch batch) {
        return write(new Payload.AtCoordinates(batch), /* namesAlone= */ true);
    }

    static byte[] write(Payload.AtCoordinates batch) {
        return write(batch, /* namesAlone= */ false);
    }

    private static byte[] write(Payload.AtCoordinates batch, boolean namesAlone) {
        StringBuilder json = new StringBuilder(3 * USUAL_POSITION_CHARS * (batch.size() + 1));
        json.append("{\"tick\":").append(batch.tick());
        if (batch.maxAgeMillis() != Payload.STRICT) {
            json.append(",\"max_age_ms\":").append(batch.maxAgeMillis());
        }
        json.append(",\"positions\":[");
        String opening = "{\"vehicle\":";
        for (CoordinateBatch.Fix fix : batch.fixes()) {
            if (namesAlone && fix.name() != null) {
                appendText(json.append(opening), fix.name());
            } else {
                appendName(json.append(opening).append(fix.vehicle()), fix.name());
            }
            appendIfFinite(json, ",\"lat\":", fix.lat());
            appendIfFinite(json, ",\"lon\":", fix.lon());
            appendIfFinite(json, ",\"bearing\":", fix.bearing());
            appendIfFinite(json, ",\"speed\":", fix.speed());
            if (fix.timeMillis() != 0) {
                json.append(",\"time\":").append(fix.timeMillis());
            }
            if (fix.onEdge() != null) {
                appendEdge(json, fix.onEdge().edge(), fix.onEdge().offsetDm());
            }
            json.append('}');
            opening = ",{\"vehicle\":";
        }
        return json.append("]}").toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Beside the number, which the server checks as it does in the binary form. */
    private static void appendName(StringBuilder json, @Nullable String name) {
        if (name != null) {
            appendText(json.append(",\"vehicle_name\":"), name);
        }
    }

    private static void appendText(StringBuilder json, String text) {
        JsonStringEncoder.getInstance().quoteAsString(text, json.append('"'));
        json.append('"');
    }

    private static void appendEdge(StringBuilder json, int edge, int offsetDm) {
        // As in the binary form, so that both refuse the same positions.
        long unsigned = Integer.toUnsignedLong(offsetDm);
        json.append(",\"edge\":").append(edge);
        json.append(",\"offset_m\":").append(unsigned / 10).append('.').append(unsigned % 10);
    }

    /** JSON has no NaN, and one would spoil the whole request. */
    private static void appendIfFinite(StringBuilder json, String name, double value) {
        if (Double.isFinite(value)) {
            json.append(name).append(NumberOutput.toString(value, true));
        }
    }
}
