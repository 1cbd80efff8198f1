package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The reply to a batch. Written by hand: under overload most positions are listed, and Jackson's reflection took more than saving them. */
final class ReceiptJson {
    private static final int REJECTION_CHARS = 40;

    private ReceiptJson() {}

    /** @param brief whether to give a digit for each position in place of the list */
    static byte[] write(
            CheckedPositions positions, byte[] outcomes, int accepted, boolean brief, LongSupplier currentTick) {
        var json = new StringBuilder(64 + (brief ? 1 : REJECTION_CHARS) * (outcomes.length - accepted));
        json.append("{\"tick\":")
                .append(positions.tick())
                .append(",\"accepted\":")
                .append(accepted);
        if (accepted == outcomes.length) {
            json.append(",\"rejected\":[]}");
        } else if (brief) {
            json.append(",\"outcomes\":\"");
            Overload overload = null;
            for (byte code : outcomes) {
                json.append((char) ('0' + Overload.outcomeOf(code).code()));
                overload = overload == null ? Overload.ofCode(code) : overload;
            }
            if (overload != null) {
                json.append("\",\"detail\":\"").append(overload.cause());
            }
            json.append("\"}");
        } else {
            listRejected(positions, outcomes, currentTick.getAsLong(), json.append(",\"rejected\":"));
        }
        return json.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static void listRejected(
            CheckedPositions positions, byte[] outcomes, long currentTick, StringBuilder json) {
        String now = "the current tick is " + currentTick;
        char separator = '[';
        String why = "";
        for (int i = 0; i < outcomes.length; i++) {
            if (outcomes[i] != Outcome.ACCEPTED.code()) {
                if (i == 0 || outcomes[i] != outcomes[i - 1] || outcomes[i] == Outcome.INVALID.code()) {
                    why = reasonAndDetail(outcomes[i], positions.details().get(i), now);
                }
                json.append(separator).append("{\"index\":").append(i).append(why);
                separator = ',';
            }
        }
        json.append("]}");
    }

    private static @Nullable String whyOutOfOrder(byte code) {
        return switch (code) {
            case PositionLog.OLDER_THAN_EARLIER -> "a newer fix of this vehicle is saved in an earlier tick";
            case PositionLog.NEWER_THAN_LATER -> "an older fix of this vehicle is saved in a later tick";
            default -> null;
        };
    }

    /** The rest of a rejection's object, after its index. */
    private static String reasonAndDetail(byte code, @Nullable String fault, String now) {
        Outcome outcome = Overload.outcomeOf(code);
        Overload overload = Overload.ofCode(code);
        String detail = switch (outcome) {
            case EARLY, EXPIRED -> now;
            case UNAVAILABLE -> overload == null ? null : overload.cause();
            case LATE -> whyOutOfOrder(code);
            default -> code == PositionLog.NAME_TAKEN ? PositionLog.NAME_TAKEN_CAUSE : fault;
        };
        var json = new StringBuilder(",\"reason\":\"").append(outcome.reason());
        if (detail != null) {
            JsonStringEncoder.getInstance().quoteAsString(detail, json.append("\",\"detail\":\""));
        }
        return json.append("\"}").toString();
    }
}
