package io.tailwatch.kafka;

/**
 * Where a ride's start or end stands among that ride's records.
 *
 * @param stated whether the time is from the record's value, and not Kafka's timestamp
 */
record RideMark(String id, boolean ends, long millis, boolean stated, String topic, int partition, long offset) {
    /** A ride's own times decide if they can. Then a partition's order does, which no producer's clock upsets. */
    boolean isBefore(RideMark other) {
        boolean timesDecide = stated && other.stated && millis != other.millis;
        if (!timesDecide && topic.equals(other.topic) && partition == other.partition) {
            return offset < other.offset;
        }
        return millis == other.millis ? !ends && other.ends : millis < other.millis;
    }

    static RideMark later(RideMark one, RideMark other) {
        return other.isBefore(one) ? one : other;
    }
}
