package io.tailwatch.control;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.control.QueryFile.Header;
import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.control.QueryFile.Line;
import io.tailwatch.control.QueryFile.OfId;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LargeIds;
import io.tailwatch.model.wire.WireQuery;
import java.io.CharConversionException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks a {@link QueryFile}, one id at a time. What is wrong with the text is a {@link BadInputException}.
 * The file is known to be whole only once {@link #finish} has returned.
 */
public final class QueryFileReader implements Closeable {
    private static final ObjectReader LINES =
            Json.MAPPER.readerFor(Line.class).without(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

    /** The mapper cannot refuse others, since a query's fields are unwrapped. */
    private static final Set<String> FIELDS = Stream.of(Line.class, WireQuery.class)
            .flatMap(
                    type -> Json.MAPPER
                            .getSerializationConfig()
                            .introspect(Json.MAPPER.constructType(type))
                            .findProperties()
                            .stream())
            .map(BeanPropertyDefinition::getName)
            .collect(Collectors.toUnmodifiableSet());

    /** Sums of a few versions cannot overflow. */
    private static final long MOST = 1L << 60;

    private final String name;
    private final JsonParser parser;
    private final Header header;
    private final CRC32C checksum = new CRC32C();
    private final Deque<Row> unread = new ArrayDeque<>();
    private Line next;
    private long passed;
    private long lastId = -1;
    private int ids;

    /** The name is for messages. */
    public QueryFileReader(InputStream in, String name) throws IOException {
        this.name = name;
        try {
            parser = Json.MAPPER.createParser(in);
            header = checked(parser.readValueAsTree());
        } catch (JacksonException | CharConversionException notOurs) {
            throw foreign();
        }
        next = readLine();
    }

    public static QueryFileReader of(Path file) throws IOException {
        InputStream in = Files.newInputStream(file);
        try {
            return new QueryFileReader(in, file.toString());
        } catch (IOException | RuntimeException e) {
            in.close();
            throw e;
        }
    }

    public Header header() {
        return header;
    }

    /** Empty after the last id. */
    public Optional<OfId> nextId() throws IOException {
        byte[] packed = next.rows();
        if (packed != null && unread.isEmpty()) {
            unpack(packed);
        }
        Long id = next.life().query();
        if (!unread.isEmpty() && (id == null || unread.getFirst().id() < id)) {
            id = unread.getFirst().id();
        }
        if (id == null) {
            return Optional.empty();
        }
        require(id > lastId, "ids must be 0 or more, and in rising order");
        lastId = id;
        List<Life> lives = new ArrayList<>(1);
        for (long taken = -1; id.equals(next.life().query()); advance()) {
            Life life = lifeOf(id, next);
            if (life.firstTick() <= life.lastTick()) {
                require(life.firstTick() > taken, "two queries with one id cover the same tick");
                taken = life.lastTick();
            }
            lives.add(life);
        }
        ids += lives.isEmpty() ? 0 : 1;
        require(ids <= QueryLimit.MOST_IDS, "no cluster holds over " + QueryLimit.MOST_IDS + " query ids");
        List<Row> rows = new ArrayList<>(1);
        while (!unread.isEmpty() && unread.getFirst().id() == id) {
            Row row = unread.removeFirst();
            require(rows.isEmpty() || row.use() == Row.Use.OTHER, "only an id's first row may be its own");
            checkFeedAndTime(row.feed(), row.asOf(), row.keptUntil());
            rows.add(row);
        }
        return Optional.of(new OfId(id, lives, rows));
    }

    private void unpack(byte[] packed) throws IOException {
        require(header.hasRows(), "this format has no rows");
        try {
            unread.addAll(RowCodec.decode(packed));
        } catch (IndexOutOfBoundsException | ArithmeticException notRows) {
            throw damaged("its rows cannot be read");
        }
        advance();
    }

    /** Once the ids have been read. */
    public Optional<FeedRow> nextFeed() throws IOException {
        FeedRow row = next.feedRow();
        if (row != null) {
            require(header.hasRows(), "this format has no rows");
            checkFeedAndTime(row.feed(), row.floor(), row.keptUntil());
            within("first_end", row.firstEnd(), FeedRow.NO_END, header.version());
            advance();
            requireNoMoreIds("feeds");
        }
        return Optional.ofNullable(row);
    }

    private void checkFeedAndTime(@Nullable String feed, long asOf, long keptUntil) {
        require(
                feed != null && feed.getBytes(StandardCharsets.UTF_8).length <= Query.MAX_FEED_BYTES,
                "feed is missing or too long");
        within("a row's time", asOf, StandingQuery.NO_TIME, Long.MAX_VALUE);
        within("kept_until", keptUntil, 0, MOST);
    }

    private void requireNoMoreIds(String part) {
        require(next.life().query() == null && next.rows() == null, "a query follows the " + part);
    }

    /** Once the feeds have been read. */
    Optional<RecentChanges.Change> nextChange() throws IOException {
        Long key = next.changed();
        if (key == null) {
            return Optional.empty();
        }
        var change = new RecentChanges.Change(
                key,
                within("version", next.version(), 0, header.version()),
                within("tick", next.tick(), -1, Query.FOREVER));
        advance();
        requireNoMoreIds("changes");
        return Optional.of(change);
    }

    /** Checks all that is unread. */
    public void finish() throws IOException {
        boolean more = true;
        while (more) {
            more = nextId().isPresent()
                    || nextFeed().isPresent()
                    || nextChange().isPresent();
        }
        Long end = next.end();
        if (end == null) {
            throw damaged("this is not a query, a change or the end");
        }
        require(end == passed, "it should have %d lines before this one, and has %d".formatted(end + 1, passed + 1));
        require(
                header.format() != QueryFile.FORMAT_WITHOUT_ROWS
                        ? Objects.equals(next.checksum(), checksum.getValue())
                        : next.checksum() == null,
                "the checksum does not fit the lines before it");
        try {
            require(parser.nextToken() == null, "something follows its last line");
        } catch (JacksonException e) {
            throw damaged("something follows its last line");
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private Header checked(@Nullable JsonNode first) throws IOException {
        if (first == null || !first.path("format").isInt() || !first.has("taken_at_ms")) {
            throw foreign();
        }
        int format = first.path("format").intValue();
        if (format < QueryFile.FORMAT_WITHOUT_ROWS || format > QueryFile.FORMAT) {
            throw new BadInputException(
                    "%s has format %d, but this release reads up to %d".formatted(name, format, QueryFile.FORMAT));
        }
        Stream.of("cluster", "lineage", "version", "fixed_through", "tenure", "graph", "settings")
                .forEach(field -> require(first.hasNonNull(field), field + " is missing"));
        Stream.of("shards", "window", "tick_ms", "close_delay_ms", "clock", "partition")
                .forEach(field -> require(first.path("settings").hasNonNull(field), field + " is missing"));
        checksum.update(Json.write(first));
        Header read = Json.MAPPER.treeToValue(first, Header.class);
        within("version", read.version(), 0, MOST);
        within("lead", read.lead(), 0, MOST);
        within("fixed_through", read.fixedThrough(), -1, Query.FOREVER - 1);
        within("tick_ms", read.settings().tickMs(), 1, MOST);
        within("slack_ms", read.settings().slackMs(), 0, read.settings().tickMs());
        return read;
    }

    private Life lifeOf(long id, Line line) {
        WireQuery life = line.life();
        String feed = Objects.requireNonNullElse(life.feed(), "");
        require(
                !feed.isEmpty() && feed.getBytes(StandardCharsets.UTF_8).length <= Query.MAX_FEED_BYTES,
                "feed is missing or too long");
        List<Long> exclude = Objects.requireNonNullElse(life.exclude(), List.of());
        require(exclude.size() <= Query.MAX_EXCLUDED, "exclude is too long");
        exclude.forEach(vehicle -> within("exclude", vehicle, 0, Long.MAX_VALUE));
        var query = new Query(
                id,
                within("rider", life.rider(), 0, Long.MAX_VALUE),
                (int) within("k", life.k(), 1, Query.MAX_K),
                feed,
                exclude,
                tickOr("from_tick", life.fromTick(), Query.AT_ONCE),
                tickOr("until_tick", life.untilTick(), Query.FOREVER),
                Measure.named(life.measure()).orElseThrow(() -> damaged("measure must be " + Measure.CHOICES)),
                namesOf(life, exclude));
        return new Life(
                query,
                within("added_version", life.addedVersion(), 0, header.version()),
                within("first_tick", life.firstTick(), 0, Query.FOREVER),
                tickOr("last_tick", life.lastTick(), Query.FOREVER),
                Objects.requireNonNullElse(line.deleted(), false),
                timeOf(life.asOf()));
    }

    private QueryNames namesOf(WireQuery life, List<Long> exclude) {
        var names = new QueryNames(
                life.queryName(), life.riderName(), Objects.requireNonNullElse(life.excludeNames(), List.of()));
        require(
                names.query() == null || Objects.equals(numberOf(names.query()), life.query()),
                "query and query_name disagree");
        require(
                names.rider() == null || Objects.equals(numberOf(names.rider()), life.rider()),
                "rider and rider_name disagree");
        require(
                names.exclude().size() <= exclude.size()
                        && names.exclude().stream().allMatch(name -> exclude.contains(numberOf(name))),
                "exclude and exclude_names disagree");
        return names.isEmpty() ? QueryNames.NONE : names;
    }

    private long numberOf(@Nullable String name) {
        try {
            return Names.hash(Objects.requireNonNullElse(name, "")).number();
        } catch (BadInputException notAName) {
            throw damaged(String.valueOf(notAName.getMessage()));
        }
    }

    private long timeOf(@Nullable String asOf) {
        try {
            return asOf == null ? StandingQuery.NO_TIME : AsOf.parse(asOf);
        } catch (BadInputException notATime) {
            throw damaged(String.valueOf(notATime.getMessage()));
        }
    }

    private long tickOr(String field, @Nullable Long tick, long ifAbsent) {
        return tick == null ? ifAbsent : within(field, tick, -1, Query.FOREVER);
    }

    private long within(String field, @Nullable Number value, long least, long most) {
        if (value == null || value.longValue() < least || value.longValue() > most) {
            throw damaged("%s must be from %d to %d".formatted(field, least, most));
        }
        return value.longValue();
    }

    private void advance() throws IOException {
        passed++;
        next = readLine();
    }

    private Line readLine() throws IOException {
        try {
            if (parser.nextToken() == null) {
                throw new BadInputException(name + " is cut short: it lacks its last line, {\"end\":…}");
            }
            if (!(Json.MAPPER.readTree(parser) instanceof ObjectNode line)) {
                throw damaged("this is not a query, a change or the end");
            }
            line.fieldNames().forEachRemaining(field -> {
                if (!FIELDS.contains(field)) {
                    throw damaged("there is no field " + BadInputException.quote(field));
                }
            });
            for (String field : List.of("query", "rider", "exclude")) {
                if (line.has(field + "_text")) {
                    line.set(field, exact(field, line.path(field), line.path(field + "_text")));
                }
            }
            if (!line.has("end")) {
                checksum.update(Json.write(line));
            }
            return LINES.readValue(line);
        } catch (JacksonException e) {
            throw new BadInputException(
                    "%s is cut short or damaged at line %d: %s".formatted(name, line(), e.getOriginalMessage()), e);
        }
    }

    /** The id or ids of the text, since a program that has saved the file may have rounded the numbers. */
    private JsonNode exact(String field, JsonNode number, JsonNode text) {
        if (text.isArray() && number.isArray() && text.size() == number.size()) {
            ArrayNode ids = Json.MAPPER.createArrayNode();
            for (int i = 0; i < text.size(); i++) {
                ids.add(exact(field, number.get(i), text.get(i)));
            }
            return ids;
        }
        long id = text.asLong(-1);
        if (!Long.toString(id).equals(text.textValue()) || !LargeIds.standsFor(number.asText(), id)) {
            throw damaged("%s and %s_text disagree".formatted(field, field));
        }
        return LongNode.valueOf(id);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw damaged(otherwise);
        }
    }

    private int line() {
        return parser.currentLocation().getLineNr();
    }

    private BadInputException damaged(String how) {
        return new BadInputException("%s is damaged at line %d: %s".formatted(name, line(), how));
    }

    private BadInputException foreign() {
        return new BadInputException(name + " is not a Tailwatch backup: it does not begin with a backup's header");
    }
}
