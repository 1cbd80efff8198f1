package io.tailwatch.tools;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.control.QueryFile;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.util.List;

/** What a new cluster succeeds: a backup, or a running cluster that it is to follow. */
public interface Predecessor {
    Origin origin();

    /** The successor has these, but for those that its operator has named. */
    QueryFile.Settings settings(ClusterSettings named);

    /** Writes what the successor needs beside its {@code config.json}, which follows. It may refuse the settings. */
    void prepare(ClusterFolder folder, ClusterConfig successor) throws IOException;

    /** Refuses to resume a cluster that is not this one's successor. */
    void requireSucceededBy(ClusterFolder folder) throws IOException;

    /** Once the successor's servers on this machine have started, and before they are listed. */
    default void started(ClusterFolder folder, ClientOptions successor) throws IOException, InterruptedException {}

    /** With a new cluster id. */
    default ClusterConfig successor(ClusterSettings named, List<Member> members) {
        return named.orElse(settings(named), members.size()).newConfig(members, origin());
    }
}
