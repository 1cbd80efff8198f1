package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The forms of the body of {@code POST /v1/positions}. */
enum BatchFormat {
    JSON(32 << 20, 16 << 10, "JSON", "positions.bin needs " + PositionBatchCodec.MEDIA_TYPE),
    BINARY(
            PositionBatchCodec.HEADER_BYTES + PositionBatch.MAX_SIZE * PositionBatchCodec.RECORD_BYTES,
            320 << 10,
            "positions.bin",
            "JSON needs application/json"),
    NAMED(32 << 20, 32 << 10, "positions.bin with names", "JSON needs application/json");

    final int maxBytes;

    /** Up to this size a body takes well under a millisecond, and is handled on its event loop. */
    final int smallBytes;

    private final String hint;

    BatchFormat(int maxBytes, int smallBytes, String label, String alternative) {
        this.maxBytes = maxBytes;
        this.smallBytes = smallBytes;
        hint = " (read as " + label + ", by its Content-Type; " + alternative + ")";
    }

    static BatchFormat of(@Nullable String contentType) {
        String type = contentType == null ? "" : contentType.toLowerCase(Locale.ROOT);
        if (type.startsWith(PositionBatchCodec.MEDIA_TYPE)) {
            return BINARY;
        }
        return type.startsWith(PositionBatchCodec.NAMED_MEDIA_TYPE) ? NAMED : JSON;
    }

    /** The type decides how a body is read, so it is the likely cause if that fails. */
    Refusal explain(Refusal refusal) {
        return refusal.status() == 400 || refusal.status() == 413
                ? new Refusal(refusal.status(), refusal.getMessage() + hint)
                : refusal;
    }
}
