package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;

/** What the state machines of this package work with. They share the one loop. */
record Surroundings(Platform platform, Loop loop, Peers peers, Liveness liveness, Groups groups) {}
