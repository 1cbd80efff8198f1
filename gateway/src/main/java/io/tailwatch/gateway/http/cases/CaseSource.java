package io.tailwatch.gateway.http.cases;

import io.tailwatch.model.CaseRequest;
import java.io.IOException;

/** Works out the cases of an archive. */
public interface CaseSource {
    /** The rider is a name or a number. */
    record Case(String rider, byte[] geoJson) {}

    /** Blocks. When it is interrupted, the work stops too. */
    Case open(CaseRequest request) throws IOException, InterruptedException;
}
