package io.tailwatch.kafka;

import java.util.Map;

/** One task of a {@link PositionsSink}. */
public final class PositionsTask extends IntakeTask {
    @Override
    Intake newIntake(Map<String, String> given) {
        Settings settings = new Settings(PositionsSink.definition(), given);
        return new PositionsIntake(settings, context, Ends.ofBrokers(settings));
    }
}
