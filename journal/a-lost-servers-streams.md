# A lost server's streams
