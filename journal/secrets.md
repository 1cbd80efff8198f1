# Replacing tokens and certificates in a running cluster

## The problem

A certificate could be replaced only by a restart, and expired with no warning. Links between servers were open already, so `status` called a server up while it refused every client.

## Files, or an API

| Option | Verdict |
| --- | --- |
| Keep secrets in the control group, and change them by HTTP | Not built. It spares the copying. But `admin` would then imply every right, and a cluster whose certificates have expired could not be mended. |
| **Servers follow their files** | Chosen. Whatever already puts the files on the machines can renew them. Commands ask each server what it has loaded, and refuse a step that would cut one off. |

Files arrive one by one, so a server takes up only a set that is whole: a key with its certificate, signed by an authority in its own `ca.pem`, and in date.

Signing the new authority with the old would let clients skip a step. The authorities of 0.2.0 allow no intermediate, so it takes three: trust both, renew, drop the old.

**A wrong guess.** We gave Vert.x new options for clients' HTTPS, as we do for links between servers. A test showed that a running server does not start reading the name that a client calls.
Reading it always would add a step to every handshake. A key manager that chooses at each handshake needs neither, and no update at all.

## Under load

Three servers, each with files of its own, carried 40,000 vehicles and 1,000 queries, 200 of them on single streams, at a load average of about 50 on 32 cores. In two minutes the authority, every certificate and
all six tokens were replaced, and a public RSA certificate was added. All 215,488 results were on time, and every position was saved. An archive was refused once, when its token went, read the new one and missed nothing. That is one run.

## The audit log

[We had argued](query-tokens.md) that a share for each token would not help, since a caller wants its own lines gone. But it could also push out everybody else's.

| Option | Verdict |
| --- | --- |
| A rate for each token | It drops the newest lines of a busy backend, though there is room |
| Equal fixed shares | With six tokens the one backend gets a sixth |
| **Files for each token, and the largest loses its oldest** | Chosen. Nobody loses a line while there is room, or while under an equal share. |

Phones are too many for files of their own. Their first 100 lines in an hour go to one share, and the rest to another.

## An ended query's rider

The control state forgot it after 3,600 ticks, but a checkpoint was due only when the log had grown by an eighth of one. With many standing queries and few changes, that took hours or days. One is now also due every 600 ticks.
We looked for a deleted query's feed on three servers' disks: it was in each checkpoint after 1,900 ticks, and only in the audit log after 4,500.
