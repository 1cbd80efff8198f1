package io.tailwatch.log.lease;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.List;

/**
 * What release 0.6.0 stored of a standby that could be forced to take over. None is made or extended now. An owner that
 * still has one may have been replaced, so it takes no tick after the bound until an operator releases it.
 *
 * @param urls of the standby's servers; empty in its own log
 * @param number rose with each of that standby's enlistments
 * @param through the bound. The standby could be forced for any later tick.
 * @param agreed whether the owner was known to have committed it
 * @param copied the version through which the standby had, or needed, every change of a query
 * @param forced whether the owner has heard that the standby has taken over. Nothing releases it then.
 */
public record Enlistment(
        String standby,
        List<String> urls,
        long number,
        long through,
        boolean agreed,
        long copied,
        @JsonInclude(Include.NON_DEFAULT) boolean forced) {
    public Enlistment asForced() {
        return new Enlistment(standby, urls, number, through, agreed, copied, true);
    }
}
