package io.tailwatch.client;

/** A request that the cluster refused for good, or that no server settled in time. */
public final class ClientException extends RuntimeException {
    /** The status of a request that got no HTTP reply. */
    public static final int NO_REPLY = 0;

    private final int status;
    private final boolean mayHaveTakenEffect;

    public ClientException(int status, String message) {
        this(status, message, false);
    }

    ClientException(int status, String message, boolean mayHaveTakenEffect) {
        super(message);
        this.status = status;
        this.mayHaveTakenEffect = mayHaveTakenEffect;
    }

    /** The last HTTP status, or {@link #NO_REPLY}. */
    public int status() {
        return status;
    }

    /** Whether a change or a position may have been saved all the same, wholly or in part. If not, nothing was. */
    public boolean mayHaveTakenEffect() {
        return mayHaveTakenEffect;
    }

    /** The same failure, in a call of which an earlier part has or may have taken effect. */
    ClientException afterAnEffect() {
        return new ClientException(status, String.valueOf(getMessage()), true);
    }
}
