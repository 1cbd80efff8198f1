package io.tailwatch.kafka;

import java.util.Map;

/** The task of a {@link RidesSink}. */
public final class RidesTask extends IntakeTask {
    @Override
    Intake newIntake(Map<String, String> given) {
        Settings settings = new Settings(RidesSink.definition(), given);
        return new RidesIntake(settings, context, OldState.inKafka(settings));
    }
}
