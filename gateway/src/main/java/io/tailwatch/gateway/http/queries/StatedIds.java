package io.tailwatch.gateway.http.queries;

import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Ids;
import io.tailwatch.model.Names;
import io.tailwatch.model.wire.LargeIds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one id of the forms in which a query states it. A reply gives the number, its digits as text and the name, and
 * JavaScript that posts a reply back has rounded the number.
 */
final class StatedIds {
    /** A JSON value. Only a string can be a name. */
    record Value(String text, boolean isString) {
        Id id(String field) {
            return isString ? Id.parse(field, text) : new Id(Numbers.id(field, text), null);
        }

        boolean standsFor(String field, Id id) {
            return isString ? id(field).means(id) : LargeIds.standsFor(text, id.number());
        }

        Id named(String field) {
            if (!isString || Names.nameOf(text) == null) {
                throw new Refusal(400, field + " must be text that is not a plain number");
            }
            return id(field);
        }
    }

    private StatedIds() {}

    /** Null if no form is given. */
    static @Nullable Id one(String field, @Nullable Value plain, @Nullable Value text, @Nullable Value name) {
        Id id = name == null ? null : name.named(field + "_name");
        if (text != null) {
            Id exact = new Id(Numbers.id(field + "_text", text.text()), null);
            if (id != null && !id.means(exact)) {
                throw new Refusal(400, "%1$s_text is %2$s, but %1$s_name is %3$s".formatted(field, exact, id));
            }
            id = id == null ? exact : id;
        }
        if (plain == null) {
            return id;
        }
        if (id == null) {
            return plain.id(field);
        }
        if (!plain.standsFor(field, id)) {
            throw new Refusal(
                    400,
                    "%1$s is %2$s, but %1$s_%3$s is %4$s"
                            .formatted(field, Numbers.quote(plain.text()), name == null ? "text" : "name", id));
        }
        return plain.isString() ? id.namedAs(plain.id(field)) : id;
    }

    /** The texts list all of them, and the names only those that have one. */
    static List<Id> excluded(List<Value> plain, List<Value> texts, List<Value> names) {
        String field = "an id in exclude";
        List<Id> named = names.stream()
                .map(name -> name.named("a name in exclude_names"))
                .toList();
        if (plain.isEmpty() && texts.isEmpty()) {
            return named;
        }
        List<Id> ids = new ArrayList<>();
        texts.forEach(text -> ids.add(new Id(Numbers.id(field, text.text()), null)));
        if (texts.isEmpty()) {
            plain.forEach(value -> ids.add(named.stream()
                    .filter(name -> !value.isString() && value.standsFor(field, name))
                    .findFirst()
                    .orElseGet(() -> value.id(field))));
        } else if (!plain.isEmpty() && !areTheSame(field, plain, ids)) {
            throw new Refusal(400, "exclude and exclude_text list different vehicles; give one, or the same in both");
        }
        plain.stream().filter(Value::isString).forEach(value -> giveName(ids, value.id(field)));
        named.forEach(name -> giveName(ids, name));
        return ids;
    }

    private static void giveName(List<Id> ids, Id name) {
        if (ids.stream().noneMatch(name::means)) {
            throw new Refusal(400, "exclude lists no vehicle that is " + name);
        }
        ids.replaceAll(id -> id.means(name) ? id.namedAs(name) : id);
    }

    private static boolean areTheSame(String field, List<Value> plain, List<Id> ids) {
        return plain.stream().allMatch(value -> ids.stream().anyMatch(id -> value.standsFor(field, id)))
                && ids.stream().allMatch(id -> plain.stream().anyMatch(value -> value.standsFor(field, id)));
    }

    /** The cluster can hold only one of two such vehicles. */
    static void requireDistinctNumbers(Id rider, List<Id> excluded) {
        for (Id one : excluded) {
            Id rival = rider.number() == one.number() && !rider.means(one) ? rider : null;
            for (Id other : excluded) {
                rival = other.number() == one.number() && !other.means(one) ? other : rival;
            }
            if (rival != null) {
                throw new Refusal(400, "the names %s and %s have one number; rename one".formatted(rival, one));
            }
        }
    }

    /** Only for a start, so that a query which has such a name already can be read and ended. */
    static void requireUsable(Id query, Id rider, List<Id> excluded) {
        requireUsable("query", query);
        requireUsable("rider", rider);
        excluded.forEach(id -> requireUsable("an id in exclude", id));
    }

    private static void requireUsable(String field, Id id) {
        String fault = id.name() == null ? null : Ids.fault(id.name());
        if (fault != null) {
            throw new Refusal(400, field + ": " + fault);
        }
    }
}
