package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Peers;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;

/** What the state machines of this package work with. They share the one loop. */
record Surroundings(Platform platform, Loop loop, Peers peers, Liveness liveness, Groups groups) {}
