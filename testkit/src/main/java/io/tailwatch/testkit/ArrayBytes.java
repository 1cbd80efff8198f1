package io.tailwatch.testkit;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Weighs a structure by the arrays of numbers that it holds, which is nearly all of a large one. */
public final class ArrayBytes {
    private ArrayBytes() {}

    /** All that the root reaches, but for what is reached only through a lambda or an object that is left out. */
    public static long of(Object root, Object... leftOut) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        seen.addAll(List.of(leftOut));
        long bytes = 0;
        for (var waiting = new ArrayDeque<>(List.of(root)); !waiting.isEmpty(); ) {
            Object next = waiting.remove();
            if (!next.getClass().isHidden() && seen.add(next)) {
                bytes += own(next);
                parts(next).filter(Objects::nonNull).forEach(waiting::add);
            }
        }
        return bytes;
    }

    private static long own(Object object) {
        return switch (object) {
            case boolean[] array -> array.length;
            case byte[] array -> array.length;
            case char[] array -> (long) Character.BYTES * array.length;
            case short[] array -> (long) Short.BYTES * array.length;
            case int[] array -> (long) Integer.BYTES * array.length;
            case float[] array -> (long) Float.BYTES * array.length;
            case long[] array -> (long) Long.BYTES * array.length;
            case double[] array -> (long) Double.BYTES * array.length;
            case BitSet bits -> bits.size() / Byte.SIZE;
            default -> 0;
        };
    }

    /** The JDK's classes are closed to reflection, so its collections are read through their interfaces. */
    private static Stream<?> parts(Object object) {
        boolean closed = object.getClass().getModule().isNamed();
        return switch (object) {
            case Object[] array -> Arrays.stream(array);
            case Map<?, ?> map when closed -> map.values().stream();
            case Collection<?> items when closed -> items.stream();
            default ->
                Stream.<Class<?>>iterate(
                                object.getClass(), type -> !type.getModule().isNamed(), Class::getSuperclass)
                        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .flatMap(field -> valueOf(field, object));
        };
    }

    private static Stream<Object> valueOf(Field field, Object owner) {
        try {
            field.setAccessible(true);
            return Stream.ofNullable(field.get(owner));
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
