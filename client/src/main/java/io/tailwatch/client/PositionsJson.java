package io.tailwatch.client;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.tailwatch.model.PositionBatch;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The JSON body of {@code POST /v1/positions}. */
final class PositionsJson {
    private static final int USUAL_POSITION_CHARS = 56;

    private PositionsJson() {}

    static byte[] write(PositionBatch batch) {
        StringBuilder json = new StringBuilder(USUAL_POSITION_CHARS * (batch.size() + 1));
        json.append("{\"tick\":").append(batch.tick()).append(",\"positions\":[");
        for (int i = 0; i < batch.size(); i++) {
            // Unsigned, as in the binary form, so that both refuse the same positions.
            long offsetDm = Integer.toUnsignedLong(batch.offsetsDm()[i]);
            json.append(i == 0 ? "{\"vehicle\":" : ",{\"vehicle\":")
                    .append(batch.vehicles()[i])
                    .append(",\"edge\":")
                    .append(batch.edgeIds()[i])
                    .append(",\"offset_m\":")
                    .append(offsetDm / 10)
                    .append('.')
                    .append(offsetDm % 10)
                    .append('}');
        }
        return json.append("]}").toString().getBytes(StandardCharsets.UTF_8);
    }

    static byte[] write(long tick, List<CoordinateBatch.Fix> fixes) {
        StringBuilder json = new StringBuilder(2 * USUAL_POSITION_CHARS * (fixes.size() + 1));
        json.append("{\"tick\":").append(tick).append(",\"positions\":[");
        String opening = "{\"vehicle\":";
        for (CoordinateBatch.Fix fix : fixes) {
            json.append(opening).append(fix.vehicle());
            appendIfFinite(json, ",\"lat\":", fix.lat());
            appendIfFinite(json, ",\"lon\":", fix.lon());
            appendIfFinite(json, ",\"bearing\":", fix.bearing());
            appendIfFinite(json, ",\"speed\":", fix.speed());
            json.append('}');
            opening = ",{\"vehicle\":";
        }
        return json.append("]}").toString().getBytes(StandardCharsets.UTF_8);
    }

    /** JSON has no NaN, and one would spoil the whole request. */
    private static void appendIfFinite(StringBuilder json, String name, double value) {
        if (Double.isFinite(value)) {
            json.append(name).append(NumberOutput.toString(value, true));
        }
    }
}
