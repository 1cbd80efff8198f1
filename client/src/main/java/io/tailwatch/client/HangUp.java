package io.tailwatch.client;

import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/** Leaves a body that is already known unread, which is the only way to make the JDK close one connection. */
final class HangUp implements BodySubscriber<byte[]> {
    private final byte[] known;

    HangUp(byte[] known) {
        this.known = known;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        subscription.cancel();
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}

    @Override
    public CompletionStage<byte[]> getBody() {
        return CompletableFuture.completedStage(known);
    }
}
