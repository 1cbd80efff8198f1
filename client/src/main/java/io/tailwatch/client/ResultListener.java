package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;

/**
 * Gets a stream's events one at a time, in tick order. It may block, which makes its own results late, and may call the
 * client. Whatever it throws ends the subscription.
 */
public interface ResultListener {
    /**
     * Takes one tick's results. If they came after their deadline they have already been marked late.
     *
     * @param receivedMillis the Unix time at which the event's last byte arrived, or the listener was free for it
     */
    void onEvent(FeedEvent event, long receivedMillis);
}
