package io.tailwatch.kafka;

import java.util.Map;

/** One task of a {@link PositionsSink}. */
public final class PositionsTask extends IntakeTask {
    @Override
    Intake newIntake(Map<String, String> given) {
        return new PositionsIntake(new Settings(PositionsSink.definition(), given), context);
    }
}
