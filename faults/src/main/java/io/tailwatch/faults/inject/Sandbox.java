package io.tailwatch.faults.inject;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Linux network and mount namespaces of the test's own. Firewall rules and mounts are made only through this class, so
 * they cannot touch the machine's, and they vanish with the test.
 */
public final class Sandbox {
    private static final String OUTER = "tailwatch.faults.outer.";
    private static final List<String> NAMESPACES = List.of("net", "mnt");
    private static final String TABLE = "ip tailwatch";

    private Sandbox() {}

    private static String namespace(String kind) throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/ns", kind)).toString();
    }

    /** Whether this JVM was started by {@link #runInside}. */
    public static boolean isInside() throws IOException {
        for (String kind : NAMESPACES) {
            String outer = System.getProperty(OUTER + kind);
            if (outer == null || outer.equals(namespace(kind))) {
                return false;
            }
        }
        return true;
    }

    /** Runs a main class in a JVM like this one, in new namespaces, and returns its exit code. */
    public static int runInside(Class<?> main, List<String> arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("unshare", "--map-root-user", "--net", "--mount"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        for (String kind : NAMESPACES) {
            command.add("-D" + OUTER + kind + "=" + namespace(kind));
        }
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment().merge("PATH", ":/usr/sbin:/sbin", String::concat);
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    static Sandbox open() throws IOException, InterruptedException {
        if (!isInside()) {
            throw new IllegalStateException("not in namespaces of the test's own");
        }
        Tools.run("ip", "link", "set", "lo", "up");
        Tools.run(
                "nft",
                "add table %s; add chain %s cuts { type filter hook input priority 0; }".formatted(TABLE, TABLE));
        return new Sandbox();
    }

    /** Silently loses all packets from some hosts to others and, if asked, those going back. */
    void drop(List<String> from, List<String> to, boolean bothWays) throws IOException, InterruptedException {
        Tools.run("nft", rule(from, to) + (bothWays ? "; " + rule(to, from) : ""));
    }

    private static String rule(List<String> from, List<String> to) {
        return "add rule %s cuts ip saddr { %s } ip daddr { %s } drop"
                .formatted(TABLE, String.join(", ", from), String.join(", ", to));
    }

    void heal() throws IOException, InterruptedException {
        Tools.run("nft", "flush chain " + TABLE + " cuts");
    }

    /** Limits what a host sends to other servers, and what it gets from them. */
    void cap(String host, String rate) throws IOException, InterruptedException {
        Tools.run("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb");
        for (String way : List.of("1", "2")) {
            Tools.run("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:" + way, "htb", "rate", rate);
        }
        Tools.run(
                "nft",
                "add chain %1$s caps { type filter hook output priority 0; }; add rule %1$s caps ip saddr %2$s ip daddr != 127.0.0.1 meta priority set \"1:1\"; add rule %1$s caps ip daddr %2$s ip saddr != 127.0.0.1 meta priority set \"1:2\""
                        .formatted(TABLE, host));
    }

    void uncap() throws IOException, InterruptedException {
        Tools.run("nft", "flush chain " + TABLE + " caps");
        Tools.run("tc", "qdisc", "delete", "dev", "lo", "root");
    }

    void mountSmallDisk(Path folder) throws IOException, InterruptedException {
        Files.createDirectories(folder);
        Tools.run("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", folder.toString());
    }
}
