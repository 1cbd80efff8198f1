package io.tailwatch.roads.csv;

import io.tailwatch.model.BadInputException;

/** A fault in one row, which says nothing about the others. The table can be read on. */
public final class BadRowException extends BadInputException {
    BadRowException(String message) {
        super(message);
    }
}
