package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;

/** Why an archive cannot answer a question, and what to do. */
final class CaseRefusal extends BadInputException {
    private final transient Phrase phrase;

    CaseRefusal(String format, Object... parts) {
        this(Phrase.of(format, parts));
    }

    private CaseRefusal(Phrase phrase) {
        super(Wording.PLAIN.of(phrase));
        this.phrase = phrase;
    }

    BadInputException in(Wording wording) {
        return new BadInputException(wording.of(phrase), this);
    }
}
