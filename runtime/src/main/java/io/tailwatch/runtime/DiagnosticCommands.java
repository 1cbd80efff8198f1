package io.tailwatch.runtime;

import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/** What {@code jcmd} offers, for this JVM. The first use takes a tenth of a second. */
public final class DiagnosticCommands {
    private DiagnosticCommands() {}

    /** Gives the command's output, which is empty if this JVM lacks the command or it fails. */
    public static String run(String operation, String... arguments) {
        boolean hasArguments = arguments.length > 0;
        try {
            return (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            operation,
                            hasArguments ? new Object[] {arguments} : null,
                            hasArguments ? new String[] {String[].class.getName()} : null);
        } catch (JMException | JMRuntimeException failed) {
            return "";
        }
    }
}
