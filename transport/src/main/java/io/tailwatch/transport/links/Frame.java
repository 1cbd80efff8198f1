package io.tailwatch.transport.links;

import io.tailwatch.transport.Topic;

/**
 * One message on a connection.
 *
 * <pre>
 * int32 body length | int8 kind | int8 topic | int32 call | body
 * </pre>
 *
 * @param call pairs a reply with its request
 */
record Frame(Kind kind, Topic topic, int call, byte[] body) {
    static final int HEADER_BYTES = 10;

    /** Ordinals are part of the wire format. */
    enum Kind {
        HELLO,
        BEAT,

        REQUEST,
        REPLY,
        FAILED,
        UNSERVED
    }

    /** A message that gets no reply. */
    static Frame note(Kind kind, byte[] body) {
        return new Frame(kind, Topic.HEARTBEAT, 0, body);
    }

    Frame answer(Kind answerKind, byte[] answer) {
        return new Frame(answerKind, topic, call, answer);
    }
}
