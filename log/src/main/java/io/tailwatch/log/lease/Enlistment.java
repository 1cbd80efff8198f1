package io.tailwatch.log.lease;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.util.List;

/**
 * The bargain between an owner and the one standby that may be forced: the owner takes no tick after a bound, and the
 * standby forces none up to it. Both control logs have it. The standby commits each later bound, and its release, before
 * the owner hears of them, so the owner's bound is never the later of the two.
 *
 * @param urls of the standby's servers; empty in its own log
 * @param number rises with each of that standby's enlistments
 * @param through the bound
 * @param agreed whether the owner is known to have committed it. Until then the standby cannot be forced.
 * @param copied in the owner's log, the version through which the standby has every change of a query
 * @param forced in the owner's log, whether it has heard that the standby has taken over. Nothing releases it then.
 */
public record Enlistment(
        String standby,
        List<String> urls,
        long number,
        long through,
        boolean agreed,
        long copied,
        @JsonInclude(Include.NON_DEFAULT) boolean forced) {
    public Enlistment(String standby, List<String> urls, long number, long through, boolean agreed, long copied) {
        this(standby, urls, number, through, agreed, copied, false);
    }

    public Enlistment(String standby, List<String> urls, long number, long through, boolean agreed) {
        this(standby, urls, number, through, agreed, 0);
    }

    public boolean isSameAs(Enlistment other) {
        return standby.equals(other.standby) && number == other.number;
    }

    public Enlistment asForced() {
        return new Enlistment(standby, urls, number, through, agreed, copied, true);
    }

    /** News of it may come in any order. */
    Enlistment joining(Enlistment news) {
        return new Enlistment(
                standby,
                news.through >= through ? news.urls : urls,
                number,
                Math.max(through, news.through),
                agreed || news.agreed,
                Math.max(copied, news.copied),
                forced || news.forced);
    }
}
