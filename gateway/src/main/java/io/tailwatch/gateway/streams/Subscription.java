package io.tailwatch.gateway.streams;

import java.util.OptionalLong;

/**
 * What a subscriber asked for.
 *
 * @param fromTick the first tick wanted, or empty for the next one published
 * @param keepAliveMillis the longest silence before a keep-alive is sent
 */
public record Subscription(Subject subject, Format format, OptionalLong fromTick, long keepAliveMillis) {}
