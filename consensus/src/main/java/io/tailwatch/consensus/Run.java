package io.tailwatch.consensus;

/** One process of a server, from its start to its end. Its id is random, so no restart or restored disk can repeat it. */
public record Run(int server, long id) {
    /** No process of that server. As a founder it is a voter that has lost its disk. */
    public static Run absent(int server) {
        return new Run(server, 0);
    }
}
