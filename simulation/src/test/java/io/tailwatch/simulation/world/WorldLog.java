package io.tailwatch.simulation.world;

import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends the servers' logs to the trace. A warning with an exception is a bug that was caught, and fails the run. */
public final class WorldLog implements SLF4JServiceProvider {
    static final ThreadLocal<World> CURRENT = new ThreadLocal<>();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return _ -> new Logger();
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0";
    }

    @Override
    public void initialize() {}

    private static final class Logger extends LegacyAbstractLogger {
        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable cause) {
            World world = CURRENT.get();
            if (world != null) {
                String message = MessageFormatter.basicArrayFormat(pattern, arguments);
                world.trace(cause == null ? message : message + ": " + cause);
                if (cause != null && level.toInt() >= Level.WARN.toInt()) {
                    world.fail(message, cause);
                }
            }
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            World world = CURRENT.get();
            return world != null && world.isTraced();
        }

        @Override
        public boolean isInfoEnabled() {
            return isDebugEnabled();
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
