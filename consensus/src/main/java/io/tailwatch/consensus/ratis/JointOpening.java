package io.tailwatch.consensus.ratis;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.MemoizedSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a leader that was elected during a change of voters open its term with both lists. Ratis would write the new list alone,
 * while a majority of the old one may not know of the change, and could elect a leader of their own.
 *
 * <p>It stands in for the leader's log until that entry. Ratis writes the new list once the entry is committed.
 */
final class JointOpening implements InvocationHandler {
    private final LeaderState lead;
    private final Field logOfLead;
    private final RaftLog log;
    private final RaftConfiguration joint;

    private JointOpening(RaftServer.Division replica, LeaderState lead) throws NoSuchFieldException {
        this.lead = lead;
        logOfLead = RatisInternals.accessible(lead, "raftLog");
        log = replica.getRaftLog();
        joint = replica.getRaftConf();
    }

    /** To be called while the lead is being set up. Later calls do nothing. */
    static void arrange(RaftServer.Division replica, LeaderState lead) {
        try {
            var opening = (MemoizedSupplier<?>) RatisInternals.field(lead, "startupLogEntry");
            if (!opening.isInitialized()
                    && !replica.getRaftConf().getPreviousPeers().isEmpty()) {
                var handler = new JointOpening(replica, lead);
                handler.logOfLead.set(
                        lead,
                        Proxy.newProxyInstance(
                                RaftLog.class.getClassLoader(), new Class<?>[] {RaftLog.class}, handler));
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot find the first entry of " + lead, e);
        }
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        if (arguments != null && arguments[arguments.length - 1] instanceof RaftConfiguration first) {
            Field oldList = RatisInternals.accessible(first, "oldConf");
            oldList.set(first, oldList.get(joint));
            logOfLead.set(lead, log);
        }
        method.setAccessible(true);
        try {
            return method.invoke(log, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }
}
