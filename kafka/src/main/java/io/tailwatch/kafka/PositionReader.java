package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.CoordinateBatch.OnEdge;
import io.tailwatch.kafka.RecordField.Source;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.FieldMeaning;
import io.tailwatch.model.fix.FixQuality;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.model.fix.PositionFields;
import io.tailwatch.model.fix.PositionFields.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Gives a record's fields to the classes that judge a position over HTTP. Beside those that the settings name, the usual names count
 * too: at the top of the record, and beside its place and its time. Not thread-safe.
 */
final class PositionReader {
    private record OtherTime(FieldMeaning field, OwnTime time) {}

    private final Placement placement;
    private final RecordField device;
    private final RecordField time;
    private final RecordField accuracy;
    private final RecordField valid;
    private final Map<Field, RecordField> named = new EnumMap<>(Field.class);

    /** Those whose neighbours count. */
    private final List<RecordField> anchors;

    // The record being read.
    private final PositionFields fields = new PositionFields();
    private final List<Object> parents = new ArrayList<>();
    private final List<OtherTime> otherTimes = new ArrayList<>();

    PositionReader(Settings settings) {
        placement = Placement.of(settings);
        device = settings.field("device");
        time = settings.field("time");
        accuracy = settings.field("accuracy");
        valid = settings.field("valid");
        List.of(Field.EDGE, Field.OFFSET_M, Field.LAT, Field.LON, Field.BEARING, Field.SPEED)
                .forEach(field -> named.put(field, settings.field(field.word())));
        anchors = List.of(settings.field("lat"), settings.field("edge"), time);
    }

    /** Throws a {@link BadInputException} if the position is invalid. */
    Position read(SinkRecord record, Schedule schedule) {
        Source source = Source.of(record);
        fields.clear();
        parents.clear();
        otherTimes.clear();
        readDevice(source);
        long millis = time.unixMillis(source);
        named.forEach((field, where) -> set(field, where.name(), where.in(source)));
        check(FixQuality.ACCURACY, accuracy.name(), accuracy.in(source));
        check(FixQuality.VALID, valid.name(), valid.in(source));
        anchors.forEach(anchor -> anchor.addParents(source, parents));
        for (Object parent : parents) {
            RecordField.forEachOf(parent, (name, value) -> {
                if (!time.is(parent, name, source)) {
                    readByName(FieldMeaning.of(name), value);
                }
            });
        }
        refuseFor(fields.fault());
        Position position = position(record, millis);
        return otherTimes.isEmpty() ? position : position(record, timeOfFix(position, schedule));
    }

    private void readDevice(Source source) {
        String id = device.id(source);
        fields.setVehicle(id);
        if (!fields.hasVehicle()) {
            throw new BadInputException(device.name() + ": " + Ids.fault(id)
                    + (Ids.isDamaged(id) ? "; use the converter that suits the producer's serializer" : ""));
        }
    }

    private void readByName(FieldMeaning meaning, Object value) {
        Field field = meaning.field();
        if (field != null) {
            // A setting that names another field has chosen among the usual ones.
            RecordField setting = field == Field.BEARING || field == Field.SPEED ? named.get(field) : null;
            if (setting != null && setting.name().equals(field.word())) {
                set(field, meaning.name(), value);
            }
        } else if (meaning.quality() != null) {
            check(meaning.quality(), meaning.name(), value);
        } else if (meaning.asTime() != OwnTime.Naming.NO) {
            OwnTime own = OwnTime.of(meaning.name(), value instanceof Date date ? date.toInstant() : flat(value));
            if (own != null) {
                otherTimes.add(new OtherTime(meaning, own));
            }
        }
    }

    private void set(Field field, String name, @Nullable Object value) {
        if (value instanceof Integer || value instanceof Long) {
            fields.set(field, name, ((Number) value).longValue());
        } else if (value instanceof Number number) {
            fields.set(field, name, number.doubleValue());
        } else if (value != null) {
            fields.set(field, name, textOf(flat(value)));
        }
    }

    private static void check(FixQuality quality, String name, @Nullable Object value) {
        if (value == null) {
            return;
        }
        Object stated = flat(value);
        if (stated instanceof Map<?, ?> map && map.size() == 1) {
            Map.Entry<?, ?> only = map.entrySet().iterator().next();
            stated = FixQuality.isWrapper(String.valueOf(only.getKey())) ? only.getValue() : stated;
        }
        refuseFor(quality.fault(name, textOf(stated)));
    }

    /** In the types of JSON, with an object as the map of its fields' texts. */
    private static Object flat(Object value) {
        if (value instanceof Struct || value instanceof Map) {
            Map<String, Object> members = new HashMap<>();
            RecordField.forEachOf(
                    value, (name, member) -> members.put(name, member instanceof Number ? member : textOf(member)));
            return members;
        }
        return value instanceof Number ? value : textOf(value);
    }

    private static String textOf(Object value) {
        if (value instanceof Map<?, ?> map) {
            return map.isEmpty() ? "" : "{...}";
        }
        if (value instanceof Collection<?> list) {
            return list.isEmpty() ? "" : "[...]";
        }
        if (value instanceof byte[] bytes) {
            return bytes.length == 0 ? "" : bytes.length + " bytes";
        }
        return value.toString().strip();
    }

    private Position position(SinkRecord record, long millis) {
        OnEdge onEdge = null;
        if (fields.isOnEdge()) {
            onEdge = new OnEdge(onGraph(Field.EDGE, fields.edgeId()), onGraph(Field.OFFSET_M, fields.offsetDm()));
        }
        // Only a server has the graph, to see that the two forms agree.
        Fix fix = fields.hasCoordinates()
                ? new Fix(
                        fields.vehicle(),
                        fields.lat(),
                        fields.lon(),
                        fields.bearing(),
                        Double.NaN,
                        onEdge,
                        fields.name())
                : null;
        return onEdge == null
                ? new Position(record, fields.name(), fields.vehicle(), millis, fix, 0, 0)
                : new Position(record, fields.name(), fields.vehicle(), millis, fix, onEdge.edge(), onEdge.offsetDm());
    }

    private static int onGraph(Field field, long value) {
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new BadInputException("no graph has such an " + field.word());
        }
        return (int) value;
    }

    /** Its other times must fit the tick that it would count for. Where a fix may be older than that, the earliest is the fix's. */
    private long timeOfFix(Position position, Schedule schedule) {
        Duration maxAge = placement.maxAge();
        var batch = new BatchTime(
                placement.tickOf(position, schedule), schedule, maxAge == null ? BatchTime.STRICT : maxAge.toMillis());
        long earliest = position.millis();
        for (OtherTime other : otherTimes) {
            double share = other.time().shareOfTick(batch);
            if (Double.isNaN(share)) {
                refuseFor(other.time().fault(other.field(), batch));
            } else if (!batch.isStrict()) {
                earliest = Math.min(earliest, batch.millisAt(share));
            }
        }
        return earliest;
    }

    private static void refuseFor(@Nullable String fault) {
        if (fault != null) {
            throw new BadInputException(fault);
        }
    }
}
