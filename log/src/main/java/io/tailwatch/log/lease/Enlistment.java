package io.tailwatch.log.lease;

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
 */
public record Enlistment(String standby, List<String> urls, long number, long through, boolean agreed, long copied) {
    public Enlistment(String standby, List<String> urls, long number, long through, boolean agreed) {
        this(standby, urls, number, through, agreed, 0);
    }

    public boolean isSameAs(Enlistment other) {
        return standby.equals(other.standby) && number == other.number;
    }

    /** News of it may come in any order. */
    Enlistment joining(Enlistment news) {
        return new Enlistment(
                standby,
                news.through >= through ? news.urls : urls,
                number,
                Math.max(through, news.through),
                agreed || news.agreed,
                Math.max(copied, news.copied));
    }
}
