package io.tailwatch.gateway.http.request;

import io.netty.util.AsciiString;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.PositionBatchCodec;

/** The names and values that every batch of positions meets. A string would be hashed at each look-up, and encoded for each reply. */
public final class Headers {
    public static final CharSequence AUTHORIZATION = AsciiString.cached("Authorization");
    public static final CharSequence CACHE_CONTROL = AsciiString.cached("Cache-Control");
    public static final CharSequence CLOSES_IN = AsciiString.cached(PositionBatchCodec.CLOSES_IN_HEADER);
    public static final CharSequence CLUSTER = AsciiString.cached(ApiNames.CLUSTER_HEADER);
    public static final CharSequence CONTENT_ENCODING = AsciiString.cached("Content-Encoding");
    public static final CharSequence CONTENT_LENGTH = AsciiString.cached("Content-Length");
    public static final CharSequence CONTENT_TYPE = AsciiString.cached("Content-Type");
    public static final CharSequence FORWARDED_FOR = AsciiString.cached("X-Forwarded-For");
    public static final CharSequence ORIGIN = AsciiString.cached("Origin");
    public static final CharSequence USER_AGENT = AsciiString.cached("User-Agent");

    public static final CharSequence JSON = AsciiString.cached("application/json");
    public static final CharSequence NO_STORE = AsciiString.cached("no-store");

    private Headers() {}
}
