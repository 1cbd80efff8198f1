package io.tailwatch.model.wire;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Sequence;

/** A change as a request states it. */
public final class ChangeJson {
    private ChangeJson() {}

    public static ObjectNode of(Change change) {
        Query query = change.query();
        ObjectNode json = query == null
                ? Json.MAPPER
                        .createObjectNode()
                        .put("query", Names.shown(change.id(), change.name()))
                        .put("feed", change.feed())
                        .put("end", true)
                : Json.MAPPER.valueToTree(WireQuery.stated(query));
        Sequence sequence = change.sequence();
        if (sequence != null) {
            json.put("partition", sequence.partition()).put("offset", sequence.offset());
            if (sequence.readAt() > 0) {
                json.put("read_at", sequence.readAt());
            }
        }
        return json.put(ApiNames.AS_OF, AsOf.format(change.asOf()));
    }
}
