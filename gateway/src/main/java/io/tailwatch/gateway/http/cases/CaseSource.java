package io.tailwatch.gateway.http.cases;

import io.tailwatch.model.CaseRequest;
import java.io.IOException;
import java.io.OutputStream;

/** Works out the cases of an archive. */
public interface CaseSource {
    /** Blocks, and gives the rider's name or number. When it is interrupted, the work stops too. */
    String write(CaseRequest request, OutputStream geoJson) throws IOException, InterruptedException;
}
