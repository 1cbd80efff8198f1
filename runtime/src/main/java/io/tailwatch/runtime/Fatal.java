package io.tailwatch.runtime;

/** For an error that a library further up the stack would catch, though the process cannot go on. */
public final class Fatal {
    private Fatal() {}

    /** Hands it to the process's handler, which in a server does not return. */
    public static <T extends Throwable> T report(T error) {
        var handler = Thread.getDefaultUncaughtExceptionHandler();
        if (handler != null) {
            handler.uncaughtException(Thread.currentThread(), error);
        }
        return error;
    }
}
