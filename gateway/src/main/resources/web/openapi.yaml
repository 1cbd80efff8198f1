openapi: 3.1.0
info:
  title: Tailwatch
  version: '1'
  description: >
    The k vehicle paths most like a rider's, for every tick. Any server takes any request. After a 400, 413, 429
    or 503 the request saved nothing. A 504 hides the outcome, so repeat the request. If the cluster has tokens, each
    operation needs one with a right that it names. With watch, a token adds and ends only queries of the feed map whose names
    begin with its status's own_query_prefix. It may give no as_of, and gets 429 past 100 queries or two changes a second.
security: [{}, token: []]
paths:
  /v1/positions:
    get:
      operationId: exportPositions
      summary: Exactly the saved positions of each tick, as it is sealed.
      security: [{}, token: [export]]
      parameters:
        - {name: from, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: until, in: query, description: The last tick., schema: {type: integer, format: int64, minimum: 0}}
        - {name: partial, in: query, description: "Also gives what surviving servers hold of a lost generation's ticks. Each such tick ends with the count 0xFFFFFFFC.", schema: {type: boolean, default: false}}
        - {name: names, in: query, description: "Adds vehicles' names before the batches that need them: int64 tick, uint32 0xFFFFFFFB, uint32 count, then for each uint64 vehicle, uint16 bytes and UTF-8. A name holds until the next tick that is a multiple of 16.", schema: {type: boolean, default: false}}
      responses:
        '200':
          description: >
            Batches of positions.bin. Each tick ends with an empty one. If either header has changed when you resume, earlier ticks
            may differ too. A tick that has left the log, or that a successor never had whole, is 404.
          headers:
            Tailwatch-Cluster: {description: The cluster's id. Lists of all queries have it too., schema: {type: string}}
            Tailwatch-History: {description: 'Names the founding of the cluster, and never changes.', schema: {type: string}}
          content: {application/octet-stream: {}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: savePositions
      summary: Save up to 65,536 positions for one tick. Sending one again is safe.
      security: [{}, token: [positions]]
      parameters:
        - {name: brief, in: query, description: 'If any is refused, gives outcomes in place of rejected.', schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: '#/components/schemas/Positions'}}
          application/octet-stream:
            schema:
              description: >
                Little-endian int64 tick and uint32 count, then for each position uint64 vehicle, uint32 edge and
                uint32 offset in decimetres.
          application/vnd.tailwatch.named-positions:
            schema:
              description: The same, then for each position a uint16 length, 0 for no name, and that much UTF-8. Each vehicle must be its name's number.
      responses:
        '200':
          description: Every position that is not listed is saved.
          headers:
            Tailwatch-Closes-In: {description: 'On the wall clock, the milliseconds from its arrival until its tick closes.', schema: {type: integer}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Receipt'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/log:
    get:
      operationId: describeLog
      summary: What an archive or a standby must know before it reads the shards. An unready server answers too.
      security: [{}, token: [export]]
      responses:
        '200':
          description: As this server knows it.
          content:
            application/json:
              schema:
                type: object
                required: [format, cluster, lineage, history, graph, shards, window, tick_ms, close_delay_ms, clock, fixed_through, oldest_tick, tenure, servers, leaders]
                properties:
                  format: {type: integer, description: 1. It is also that of the shards' streams.}
                  cluster: {type: string}
                  lineage: {type: string, description: The id of the first of the clusters that have succeeded each other.}
                  predecessor: {type: [string, 'null']}
                  history: {type: string, description: As in the header Tailwatch-History.}
                  graph: {type: string, description: Its fingerprint.}
                  shards: {type: integer}
                  window: {type: integer}
                  tick_ms: {type: integer, format: int64}
                  close_delay_ms: {type: integer, format: int64}
                  clock: {type: string, enum: [wall, manual]}
                  fixed_through: {type: integer, format: int64}
                  oldest_tick: {type: integer, format: int64, description: About how far back the shards keep their ticks.}
                  tenure: {$ref: '#/components/schemas/Tenure'}
                  servers: {type: array, items: {type: string}}
                  leaders: {type: array, items: {type: [string, 'null']}, description: The URL of each shard's leader.}
                  names: {type: boolean, description: Whether its streams take the parameter names.}
                  copies:
                    type: [object, 'null']
                    description: What a cluster that has been a standby has from before its first tick.
                    properties:
                      from: {type: integer, format: int64, description: It has no earlier tick whole.}
                      alike: {type: boolean, description: Whether its predecessor had its graph and window.}
        default: {$ref: '#/components/responses/Error'}
  /v1/log/shards/{shard}:
    get:
      operationId: readShard
      summary: One founding shard's saved positions of each tick, as it is sealed, also after resharding. It ends after the cluster's last tick.
      security: [{}, token: [export]]
      parameters:
        - {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: from, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: until, in: query, description: The last tick., schema: {type: integer, format: int64, minimum: 0}}
        - {name: partial, in: query, description: "Also gives what surviving servers hold of a lost generation's ticks. Each such tick ends with the count 0xFFFFFFFC.", schema: {type: boolean, default: false}}
        - {name: names, in: query, description: "Adds vehicles' names before the batches that need them: int64 tick, uint32 0xFFFFFFFB, uint32 count, then for each uint64 vehicle, uint16 bytes and UTF-8. A name holds until the next tick that is a multiple of 16.", schema: {type: boolean, default: false}}
      responses:
        '200':
          description: >
            Batches of positions.bin. Each tick ends with a little-endian int64 tick and uint32 mark: 0 whole, 0xFFFFFFFD whole
            but sealed after the shard had stood still, 0xFFFFFFFE away, 0xFFFFFFFF gone. The last two stand for all ticks since
            the mark before. With Accept: application/vnd.tailwatch.shard-ticks.v2, a tick whose fixes have times begins with a frame for
            each batch: int64 tick, uint32 0xFFFFFFFA, uint32 count, int64 base, then for each position an int32, which is 0 or its
            Unix milliseconds less the base.
          headers:
            Tailwatch-Cluster: {description: The cluster's id., schema: {type: string}}
            Tailwatch-Tenure: {description: 'following, or from- and the first tick that it owns.', schema: {type: string}}
          content: {application/octet-stream: {}}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries:
    get:
      operationId: listQueries
      summary: Every query that stands or is yet to start, in order of id. Each can be posted as it is.
      security: [{}, token: [query], token: [watch]]
      parameters:
        - {name: after, in: query, description: 'The next_after of the page before, or any id.', schema: {$ref: '#/components/schemas/NumberOrName'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        '200':
          description: One page, which long names may shorten. The last has no next_after.
          content:
            application/json:
              schema:
                type: object
                required: [queries]
                properties:
                  queries: {type: array, items: {$ref: '#/components/schemas/NewQuery'}}
                  next_after: {$ref: '#/components/schemas/Whole'}
                  next_after_text: {$ref: '#/components/schemas/IdText'}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: addQueries
      summary: Add all of these queries, or none.
      parameters: [$ref: '#/components/parameters/unchangedSince']
      security: [{}, token: [query]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 10000
              items: {$ref: '#/components/schemas/NewQuery'}
      responses:
        '200':
          description: One entry for each query, in the same order.
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/Added'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries/history:
    get:
      operationId: listQueryHistory
      summary: The queries that began or ended from a tick on, in order of id. An archive reads this.
      security: [{}, token: [export]]
      parameters:
        - {name: from, in: query, schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: after, in: query, description: 'The next_after of the page before, or any id.', schema: {$ref: '#/components/schemas/NumberOrName'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        '200':
          description: One page, which long names may shorten. The last has no next_after.
          content:
            application/json:
              schema:
                type: object
                required: [queries, fixed_through, forgotten_through, cluster_id, history]
                properties:
                  queries: {type: array, items: {$ref: '#/components/schemas/Query'}}
                  next_after: {$ref: '#/components/schemas/Whole'}
                  next_after_text: {$ref: '#/components/schemas/IdText'}
                  fixed_through: {type: integer, format: int64, description: The queries of ticks up to this one are final.}
                  forgotten_through: {type: integer, format: int64, description: A query that ended by this tick may be missing.}
                  cluster_id: {type: string}
                  history: {type: string, description: 'As in the header Tailwatch-History, and empty until the server knows it.'}
        default: {$ref: '#/components/responses/Error'}
  /v1/log/queries:
    get:
      operationId: getQueryFile
      summary: All queries with their versions, and the cluster's settings. A backup and a standby read this.
      security: [{}, token: [export]]
      parameters:
        - {name: since, in: query, description: Only the ids that were changed after this version. All come if those are not known., schema: {type: integer, format: int64, minimum: 0}}
      responses:
        '200':
          description: The lines of a backup, with every change that was acknowledged before the request. It is whole only if the last is the end.
          content:
            application/x-ndjson:
              schema: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries/version:
    get:
      operationId: getQueriesVersion
      summary: The version to give as unchanged_since in every copy of the next change.
      security: [{}, token: [query], token: [watch]]
      responses:
        '200':
          description: It is no older than any change that has been acknowledged.
          content:
            application/json:
              schema:
                type: object
                required: [version]
                properties:
                  version: {type: integer, format: int64}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries/{id}:
    parameters: [$ref: '#/components/parameters/id', $ref: '#/components/parameters/queryName']
    put:
      operationId: addQuery
      summary: Add a query. The same body again is harmless; a different one is 409, unless added_version names the query to replace, or as_of is newer.
      parameters:
        - $ref: '#/components/parameters/addedVersion'
        - $ref: '#/components/parameters/unchangedSince'
      security: [{}, token: [query], token: [watch]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NewQuery'}}}
      responses:
        '200':
          description: The query stands.
          content: {application/json: {schema: {$ref: '#/components/schemas/Added'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      operationId: getQuery
      summary: Show a query, by default the newest with its id. One that has ended stays known while its results can be resumed.
      parameters: [$ref: '#/components/parameters/addedVersion']
      security: [{}, token: [query], token: [watch]]
      responses:
        '200': {$ref: '#/components/responses/Query'}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: endQuery
      summary: End a query. The reply has its last_tick.
      parameters:
        - $ref: '#/components/parameters/addedVersion'
        - $ref: '#/components/parameters/unchangedSince'
        - {name: as_of, in: query, description: Not with added_version., schema: {$ref: '#/components/schemas/AsOf'}}
      security: [{}, token: [query], token: [watch]]
      responses:
        '200':
          description: The query. With as_of it is a receipt, also if there was no query to end.
          content: {application/json: {schema: {anyOf: [$ref: '#/components/schemas/Query', $ref: '#/components/schemas/ChangeReceipt']}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries/{id}/results:
    get:
      operationId: streamQuery
      summary: One event for each tick of a query, in order. The stream ends after its last tick.
      security: [{}, token: [query], queryToken: [], token: [watch]]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/queryName'
        - $ref: '#/components/parameters/addedVersion'
        - $ref: '#/components/parameters/lastEventId'
        - $ref: '#/components/parameters/lastEventIdInAddress'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/keepAlive'
        - $ref: '#/components/parameters/counted'
      responses:
        '200':
          description: Each event's id is its tick. The schema is that of its data.
          headers:
            Tailwatch-Added-Version: {description: Give it as added_version to reconnect., schema: {$ref: '#/components/schemas/Whole'}}
            Tailwatch-First-Tick: {$ref: '#/components/headers/FirstTick'}
            Tailwatch-Rider: {description: The query's rider., schema: {$ref: '#/components/schemas/Whole'}}
            Tailwatch-Rider-Name: {description: 'The name of the rider, if it has one, percent-encoded.', schema: {type: string}}
          content:
            text/event-stream: {schema: {$ref: '#/components/schemas/QueryEvent'}}
            application/vnd.tailwatch.feed.v5: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v4: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v3: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v2: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed: {schema: {$ref: '#/components/schemas/Frames'}}
        '204': {description: The query has no tick left to send.}
        default: {$ref: '#/components/responses/Error'}
  /v1/queries/{id}/token:
    post:
      operationId: issueQueryToken
      summary: A short-lived token for this one query, to give to its rider's phone.
      security: [{}, token: [query]]
      parameters:
        - $ref: '#/components/parameters/id'
        - $ref: '#/components/parameters/queryName'
        - $ref: '#/components/parameters/addedVersion'
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 14400, default: 900}}
        - {name: origin, in: query, description: The one site whose pages may use it. Without it any may., schema: {type: string}}
        - name: paths
          in: query
          description: Lets it read the paths of the query's latest matches. The caller needs the right vehicles too.
          schema: {type: boolean, default: false}
      responses:
        '200':
          description: The token, and the Unix time at which it stops working.
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_ms]
                properties: {token: {type: string}, expires_ms: {type: integer, format: int64}}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds/{feed}/results:
    get:
      operationId: streamFeed
      summary: One event for every tick, in order, with the results of all the feed's queries.
      security: [{}, token: [query], token: [watch]]
      parameters:
        - $ref: '#/components/parameters/feed'
        - $ref: '#/components/parameters/lastEventId'
        - $ref: '#/components/parameters/lastEventIdInAddress'
        - $ref: '#/components/parameters/from'
        - $ref: '#/components/parameters/keepAlive'
        - $ref: '#/components/parameters/counted'
      responses:
        '200':
          description: Each event's id is its tick. The schema is that of its data.
          headers:
            Tailwatch-First-Tick: {$ref: '#/components/headers/FirstTick'}
          content:
            text/event-stream: {schema: {$ref: '#/components/schemas/FeedEvent'}}
            application/vnd.tailwatch.feed.v5: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v4: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v3: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed.v2: {schema: {$ref: '#/components/schemas/Frames'}}
            application/vnd.tailwatch.feed: {schema: {$ref: '#/components/schemas/Frames'}}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds/{feed}/queries:
    get:
      operationId: listFeedQueries
      summary: A feed's queries that stand or are yet to start, lowest id first.
      security: [{}, token: [query], token: [watch]]
      parameters:
        - $ref: '#/components/parameters/feed'
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
      responses:
        '200':
          description: The queries.
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/Query'}}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      operationId: endFeed
      summary: End all of a feed's queries, also those that are yet to start. Those added after unchanged_since are left.
      security: [{}, token: [query]]
      parameters:
        - $ref: '#/components/parameters/feed'
        - $ref: '#/components/parameters/unchangedSince'
      responses:
        '200':
          description: How many this request ended, and a tick after which none of them has a result.
          content:
            application/json:
              schema:
                type: object
                required: [ended, last_tick]
                properties: {ended: {type: integer}, last_tick: {type: integer, format: int64}}
        default: {$ref: '#/components/responses/Error'}
  /v1/feeds/{feed}/floor:
    parameters: [$ref: '#/components/parameters/feed']
    get:
      operationId: getFloor
      summary: The time at or before which the feed takes no start.
      security: [{}, token: [query], token: [watch]]
      responses:
        '200': {$ref: '#/components/responses/Floor'}
        default: {$ref: '#/components/responses/Error'}
    put:
      operationId: raiseFloor
      summary: Raise the floor, at most to the present, and give that time to the feed's queries that have none.
      security: [{}, token: [query]]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [as_of], additionalProperties: false, properties: {as_of: {$ref: '#/components/schemas/AsOf'}}}
      responses:
        '200': {$ref: '#/components/responses/Floor'}
        default: {$ref: '#/components/responses/Error'}
  /v1/changes:
    post:
      operationId: applyChanges
      summary: Start and end queries in order, each by itself. The cluster orders an id's changes by as_of, so sending one again is safe.
      security: [{}, token: [query]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 10000
              items:
                title: Change
                description: A start has the fields of a NewQuery. An end has only these, and leaves a query of another feed alone.
                type: object
                required: [query, as_of]
                additionalProperties: true
                properties:
                  query: {$ref: '#/components/schemas/NumberOrName'}
                  as_of: {$ref: '#/components/schemas/AsOf'}
                  feed: {type: string, default: default}
                  end: {type: boolean, default: false}
                  partition: {type: integer, format: int64, minimum: 0, description: Of the caller's queue. It goes with `offset`.}
                  offset: {type: integer, format: int64, minimum: 0, description: 'Among changes with one `as_of` and `partition`, the highest is the newest.'}
                  read_at: {type: integer, format: int64, minimum: 0, description: 'A number that rises with each change that the caller reads from its queue, such as the time. An end that was read later, and has not been seen before, then wins at a lower `offset` too.'}
      responses:
        '200':
          description: One entry for each change, in the same order.
          content: {application/json: {schema: {type: array, items: {$ref: '#/components/schemas/ChangeReceipt'}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/vehicles/{id}/path:
    get:
      operationId: getPath
      summary: A vehicle's saved positions in the window, oldest first.
      security: [{}, token: [vehicles], queryToken: []]
      parameters:
        - $ref: '#/components/parameters/id'
        - {name: coordinates, in: query, description: Adds lat and lon., schema: {type: boolean}}
      responses:
        '200':
          description: The positions, which may be none.
          content: {application/json: {schema: {$ref: '#/components/schemas/Path'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/ticks/{tick}/close:
    post:
      operationId: closeTick
      summary: Close every tick up to this one. Manual clock only.
      security: [{}, token: [admin]]
      parameters: [{name: tick, in: path, required: true, schema: {$ref: '#/components/schemas/Whole'}}]
      responses:
        '200':
          description: The tick is closed.
          content: {application/json: {schema: {type: object, required: [tick], properties: {tick: {$ref: '#/components/schemas/Whole'}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/founding:
    post:
      operationId: agreeToFound
      summary: Make this server agree to found its cluster. It is founded once all its first servers agree, and none has a history.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [cluster, at_ms]
              properties:
                cluster: {type: string, description: The cluster's id.}
                at_ms: {type: integer, format: int64, description: "Unix milliseconds. Before then the answer is 503, and from a server that started later it is 400."}
      responses:
        '200':
          description: It agrees until its process ends.
          content: {application/json: {schema: {type: object, required: [server], properties: {server: {type: integer}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/members:
    post:
      operationId: addMember
      summary: Add a server to the cluster.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Member'}}}
      responses:
        '200':
          description: The server is a member, and may be started. It counts towards the majority once it has been heard from.
          content: {application/json: {schema: {$ref: '#/components/schemas/Member'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/members/{id}:
    delete:
      operationId: retireMember
      summary: Begin to retire a server.
      security: [{}, token: [admin]]
      parameters: [{name: id, in: path, required: true, schema: {type: integer}}]
      responses:
        '200':
          description: Its work is being moved to the others.
          content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: integer}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/zones:
    put:
      operationId: setZones
      summary: Give every server a zone. Replicas then move until each group survives the loss of one.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: {type: string}, description: "Each server's zone, by its id."}}}
      responses:
        '200':
          description: The zones are saved.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/replicas:
    put:
      operationId: setReplicas
      summary: Set how many replicas each shard has. They are then added or dropped while it runs.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [replicas], properties: {replicas: {type: integer, enum: [3, 5]}}}}}
      responses:
        '200':
          description: The count is saved. The status says when they are in place.
          content: {application/json: {schema: {type: object}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/switch:
    post:
      operationId: advanceSwitch
      summary: Take this cluster one step towards owning the ticks. Repeat it until the stage is done.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [cluster]
              properties:
                cluster: {type: string, description: This cluster's id.}
                only_follow: {type: boolean, description: Stop at being a standby.}
                release: {type: boolean, description: 'Only let an owner go on that release 0.6.0 left enlisted. It is your word that its standby was not forced, and will not be.'}
                drop_off_map: {type: boolean, description: Do without the positions on roads that this graph lacks.}
      responses:
        '200':
          description: How far it is.
          content:
            application/json:
              schema:
                type: object
                required: [stage, detail]
                properties:
                  stage: {type: string, enum: [stuck, starting, following, handing_over, done, released]}
                  tick: {type: [integer, 'null'], format: int64, description: The first that is to be this cluster's.}
                  detail: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /v1/log/successor:
    post:
      operationId: claimSuccession
      summary: A standby asks for a limit, and confirms it shortly before its tick. A limit that is not confirmed is dropped.
      description: With TLS no token will do. It takes only the signed pass of a server with this cluster's authority, which also reads /v1/log.
      security: [{}, token: [admin]]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [cluster, successor, urls]
              properties:
                cluster: {type: string, description: This cluster's id.}
                successor: {type: string, description: The standby's id.}
                urls: {type: array, items: {type: string}, description: The standby's servers.}
                confirms: {type: [integer, 'null'], format: int64, description: The limit's tick.}
      responses:
        '200':
          description: The first tick that is to be the standby's.
          content: {application/json: {schema: {type: object, required: [tick], properties: {tick: {type: integer, format: int64}}}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/log/edges:
    get:
      operationId: getEdgeIds
      summary: The ids of the graph's edges, for a standby to compare with its own.
      security: [{}, token: [export]]
      responses:
        '200':
          description: Each id as a little-endian uint32, in no order.
          content: {application/octet-stream: {}}
        default: {$ref: '#/components/responses/Error'}
  /v1/status:
    get:
      operationId: getStatus
      summary: The cluster's state as this server sees it. Any token will do.
      responses:
        '200':
          description: The state.
          content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/map/bounds:
    get:
      operationId: getBounds
      summary: The extent of the road graph.
      security: [{}, token: [query], token: [watch]]
      responses:
        '200':
          description: Degrees.
          content: {application/json: {schema: {$ref: '#/components/schemas/Bounds'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/map/roads/{z}/{x}/{y}:
    get:
      operationId: getRoads
      summary: The roads of one Web Mercator tile, coarsened where there are too many to tell apart.
      security: [{}, token: [query], token: [watch]]
      parameters:
        - {name: z, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 20}}
        - {name: x, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: y, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        '200':
          description: Each line is x1, y1, x2, y2, in a tile that is side units wide.
          content:
            application/json:
              schema:
                type: object
                required: [side, lines]
                additionalProperties: false
                properties:
                  side: {type: integer}
                  lines: {type: array, items: {type: integer}}
                  streets:
                    description: Names to write on the tile, at x and y in shares of its side. Absent if there are none.
                    type: array
                    items:
                      type: object
                      required: [name, x, y, bearing]
                      properties: {name: {type: string}, x: {type: number}, y: {type: number}, bearing: {type: integer}}
        default: {$ref: '#/components/responses/Error'}
  /v1/map/regions:
    get:
      operationId: getRegions
      summary: Which server owns the paths in each cell of a grid over the graph.
      security: [{}, token: [query], token: [watch]]
      responses:
        '200':
          description: Rows from north to south. A cell with no road is -1. There are no rows before the first map.
          content:
            application/json:
              schema:
                type: object
                required: [owners]
                additionalProperties: false
                properties: {owners: {type: array, items: {type: array, items: {type: integer}}}}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. Any token will do.
      responses:
        '200': {description: The metrics., content: {text/plain: {}}}
        default: {$ref: '#/components/responses/Error'}
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the process answers.
      security: []
      responses:
        '200': {description: It does., content: {application/json: {schema: {type: object}}}}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether this server should be sent positions and queries.
      security: []
      responses:
        '200': {description: It can., content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
    queryToken:
      type: apiKey
      in: query
      name: access_token
      description: Reads one query's results and, if made with paths=true, its latest matches' paths. It may also be sent as a bearer token.
  parameters:
    id: {name: id, in: path, required: true, description: 'A number, or a name in percent-encoded UTF-8.', schema: {$ref: '#/components/schemas/NumberOrName'}}
    feed: {name: feed, in: path, required: true, schema: {type: string, minLength: 1, maxLength: 128}}
    unchangedSince:
      name: unchanged_since
      in: query
      description: From /v1/queries/version. If the query has been changed since, nothing is done, and the reply is 412, whatever its as_of.
      schema: {type: integer, format: int64, minimum: 0}
    addedVersion:
      name: added_version
      in: query
      description: Means the query with this added_version, and no other that has the id before or after it. Without it, a change, a stream or a token reaches only the id's first query.
      schema: {$ref: '#/components/schemas/Whole'}
    queryName:
      name: query_name
      in: query
      description: The name of the query in the path. With its number there, any name passes any proxy. A GET of a query named version or history needs it.
      schema: {type: string}
    counted:
      name: counted
      in: query
      description: With false, the stream is left out of the metrics. That suits a read of past results, which are all late.
      schema: {type: boolean, default: true}
    lastEventId:
      {name: Last-Event-ID, in: header, description: Start after this tick., schema: {type: integer, format: int64}}
    lastEventIdInAddress:
      {name: lastEventId, in: query, description: For a client that cannot send the header., schema: {type: integer, format: int64}}
    from:
      name: from
      in: query
      description: Without Last-Event-ID, start at this tick. Without either, at the next tick published.
      schema: {$ref: '#/components/schemas/Whole'}
    keepAlive:
      name: keepalive_ms
      in: query
      description: Send a keep-alive after about this much silence, and at most every 100 ms.
      schema: {type: integer, minimum: 1, maximum: 300000, default: 5000}
  headers:
    FirstTick: {description: Where a stream that named no tick begins., schema: {$ref: '#/components/schemas/Whole'}}
  responses:
    Error:
      description: 400, 401, 403, 404, 405, 409, 412, 413, 428, 429, 503 or 504.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            additionalProperties: false
            properties:
              error: {type: string, minLength: 1}
              not_owner: {type: boolean, description: 'With 503 and the header Tailwatch-Not-Owner: this is for another cluster to answer.'}
              repeated: {type: boolean, description: 'With 412: an earlier copy added the query, and it has ended since.'}
    Floor:
      description: It has no as_of if the feed has no floor.
      content: {application/json: {schema: {type: object, additionalProperties: false, properties: {as_of: {type: string}}}}}
    Query:
      description: The query.
      content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}
  schemas:
    Whole: {type: integer, format: int64, minimum: 0}
    Id:
      description: From 0 to 2^63-1, as a number or a string.
      anyOf: [$ref: '#/components/schemas/Whole', {type: string, pattern: '^[0-9]+$'}]
    IdText: {type: string, pattern: '^[0-9]+$', description: 'The same id, if it is over 2^53, where JavaScript rounds numbers.'}
    NumberOrName:
      description: A number from 0 to 2^63-1, or its digits with no leading zero. Any other text is a name. A position or a new query may not have one such as null, with U+FFFD, or with a space or an invisible character at an end.
      anyOf: [$ref: '#/components/schemas/Whole', {type: string, minLength: 1, maxLength: 256}]
    AsOf:
      description: The caller's time for a change. It is ISO 8601 with a zone, or Unix time in s, ms, µs or ns, from September 2001 to an hour ahead.
      anyOf: [{type: string}, {type: number, minimum: 0}]
    AddedVersion:
      description: With its id, a query's identity in one cluster. It is under 2^53, and 0 for a query that was added before release 0.4.0.
      type: integer
      format: int64
      minimum: 0
    Positions:
      type: object
      required: [positions]
      properties:
        tick:
          description: >
            A number or its digits. With ticks of one second, also an ISO 8601 time with its zone. A batch with max_age_ms may leave it
            out, and is then for the tick that is running. A repeat with no tick is accepted if its fix's time and place are saved in any tick.
          anyOf: [$ref: '#/components/schemas/Whole', {type: string}]
        max_age_ms:
          description: The positions count for the tick though their own time is up to this long before its start, or after its end by as much, up to 10 s. An older one is late, as is one that is out of order with its vehicle's fixes in other ticks.
          type: integer
          minimum: 0
          maximum: 3600000
        positions:
          type: array
          maxItems: 65536
          items:
            title: Position
            description: >
              Needs vehicle, and edge and offset_m or lat and lon. Two forms of one value must agree, and so must a time
              of its own and the batch's tick. A position that breaks a rule is listed as invalid, and the rest are saved.
              Of one vehicle's positions, the one with the newest time in the tick counts, or else the first.
            type: object
            additionalProperties: true
            properties:
              vehicle: {$ref: '#/components/schemas/NumberOrName'}
              vehicle_text: {type: string, description: 'The same number as vehicle, or in its place.'}
              vehicle_name: {type: string, description: 'The same id as vehicle, or in its place. Beside a name, or a number under 2^62, it is ignored.'}
              edge: {$ref: '#/components/schemas/Id'}
              offset_m: {type: number, description: From the edge's from end. Rounded half up to 0.1.}
              lat: {type: number, description: With lon. Snapped to the nearest road within 50 m.}
              lon: {type: number}
              bearing: {type: number, description: "Degrees clockwise from north. Roads that run that way are preferred. Also named heading, course or cog."}
              speed: {type: number, description: "In any unit. Under 1, a bearing of 0 means none."}
              accuracy: {type: number, description: 'In metres. If it is negative, over 500, or neither a length nor a word, the position is invalid.'}
              valid: {type: boolean, description: 'If it is false, the position is invalid.'}
    Receipt:
      type: object
      required: [tick, accepted]
      additionalProperties: false
      properties:
        tick: {$ref: '#/components/schemas/Whole'}
        accepted: {type: integer, minimum: 0}
        outcomes: {type: string, pattern: '^[0-7]+$', description: 'Only with brief. For each position, 0 if accepted, else the place of its reason below.'}
        detail: {type: string, description: 'Only with outcomes. The limit that made some positions unavailable.'}
        rejected:
          type: array
          items:
            type: object
            required: [index, reason]
            additionalProperties: false
            properties:
              index: {type: integer, minimum: 0}
              reason: {type: string, enum: [invalid, early, expired, unavailable, unknown, conflict, late]}
              detail: {type: string, description: 'Why it is invalid, or the limit that made it unavailable. For early and expired, the current tick.'}
    NewQuery:
      description: Needs rider, and in an array query. An id's forms must agree, and an empty one is absent.
      type: object
      additionalProperties: false
      properties:
        query: {$ref: '#/components/schemas/NumberOrName'}
        rider: {$ref: '#/components/schemas/NumberOrName'}
        k: {type: integer, minimum: 1, maximum: 100, default: 10}
        measure: {enum: [same_tick, trail], default: same_tick, description: 'With trail, vehicles are ranked by how closely they kept to where the rider has just been.'}
        feed: {type: string, minLength: 1, maxLength: 128, default: default, description: At most 128 bytes of UTF-8.}
        exclude: {type: array, maxItems: 16, items: {$ref: '#/components/schemas/NumberOrName'}}
        query_text: {type: string, description: 'The same id as query, or in its place.'}
        rider_text: {type: string, description: 'The same id as rider, or in its place.'}
        exclude_text: {type: array, maxItems: 16, items: {type: string}, description: 'The same ids as exclude, or in its place.'}
        query_name: {type: string, description: 'The name of query, or in its place.'}
        rider_name: {type: string, description: 'The name of rider, or in its place.'}
        exclude_names: {type: array, maxItems: 16, items: {type: string}, description: 'The names of those in exclude that have one, or in its place.'}
        as_of: {$ref: '#/components/schemas/AsOf'}
        from_tick: {$ref: '#/components/schemas/Id', description: "By default now. Before a manual clock's first close, that is the first tick that positions named."}
        until_tick: {$ref: '#/components/schemas/Id', description: 'It is 400 if it passed over 120 ticks ago, or in a PUT with a from_tick if it has passed at all. With as_of, that is judged as of then.'}
        added_version: {$ref: '#/components/schemas/AddedVersion', description: 'From a listing. If that query still stands as it was listed, posting it changes nothing and needs no version.'}
    Added:
      type: object
      required: [query, first_tick, added_version]
      additionalProperties: false
      properties:
        query: {$ref: '#/components/schemas/Whole'}
        query_text: {$ref: '#/components/schemas/IdText'}
        query_name: {type: string}
        first_tick: {type: [integer, 'null'], format: int64, minimum: 0, description: Null while a manual clock's first date could change.}
        added_version: {$ref: '#/components/schemas/AddedVersion'}
    ChangeReceipt:
      description: The ticks and the version are those of the query that the change started or ended, if any.
      type: object
      required: [outcome]
      additionalProperties: false
      properties:
        query: {$ref: '#/components/schemas/Whole', description: Left out if it could not be read.}
        query_text: {$ref: '#/components/schemas/IdText'}
        query_name: {type: string}
        outcome: {type: string, enum: [applied, superseded, too_old, name_taken, other_feed, full, invalid]}
        detail: {type: string}
        first_tick: {$ref: '#/components/schemas/Whole'}
        last_tick: {type: integer, format: int64}
        added_version: {$ref: '#/components/schemas/AddedVersion'}
    Query:
      type: object
      required: [query, rider, k, feed, exclude, added_version]
      additionalProperties: false
      properties:
        query: {$ref: '#/components/schemas/Whole'}
        query_text: {$ref: '#/components/schemas/IdText'}
        rider: {$ref: '#/components/schemas/Whole'}
        rider_text: {$ref: '#/components/schemas/IdText'}
        k: {type: integer}
        measure: {enum: [trail], description: Left out for same_tick.}
        feed: {type: string}
        exclude: {type: array, items: {$ref: '#/components/schemas/Whole'}}
        exclude_text: {type: array, items: {$ref: '#/components/schemas/IdText'}}
        from_tick: {$ref: '#/components/schemas/Whole'}
        query_name: {type: string}
        rider_name: {type: string}
        exclude_names: {type: array, items: {type: string}}
        as_of: {type: string, description: 'The time of its newest start, in ISO 8601.'}
        until_tick: {$ref: '#/components/schemas/Whole'}
        first_tick: {$ref: '#/components/schemas/Whole', description: Left out while a manual clock's first date could change.}
        last_tick: {type: integer, format: int64, description: Before first_tick if the query never ran.}
        added_version: {$ref: '#/components/schemas/AddedVersion'}
    Result:
      type: object
      required: [query, tick, status, rider_silent_ticks, matches]
      if: {properties: {status: {const: stale}}}
      then: {required: [reason]}
      else: {not: {required: [reason]}}
      properties:
        query: {$ref: '#/components/schemas/Whole'}
        query_text: {$ref: '#/components/schemas/IdText'}
        query_name: {type: string}
        rider_name: {type: string}
        tick: {$ref: '#/components/schemas/Whole'}
        status: {type: string, enum: [exact, no_path, stale]}
        reason: {type: string, enum: [late, incomplete]}
        rider_silent_ticks: {type: [integer, 'null'], description: Null if the rider is not live or that is unknown.}
        matches:
          type: array
          maxItems: 100
          items:
            type: object
            required: [vehicle, score_m, silent_ticks]
            additionalProperties: false
            properties:
              vehicle: {$ref: '#/components/schemas/Whole'}
              vehicle_text: {$ref: '#/components/schemas/IdText'}
              vehicle_name: {type: string, description: 'If it has one. A token for one query gets it only if it may read paths, and otherwise an alias in place of its number.'}
              score_m: {type: number, minimum: 0}
              silent_ticks: {type: integer, minimum: 0, description: Ticks since this vehicle's latest position.}
              lag_ticks: {type: integer, minimum: 0, description: 'Only for a trail query: how many ticks ago the rider was nearest to where this vehicle is.'}
    Started:
      description: The queries whose first tick this is, and at a restored cluster's first tick all, unless the stream named a version. An earlier result with such an id may be another query's.
      type: array
      items: {$ref: '#/components/schemas/Whole'}
    Deadline: {type: [integer, 'null'], format: int64, description: Unix milliseconds. Null on the manual clock.}
    QueryEvent:
      allOf: [$ref: '#/components/schemas/Result']
      required: [deadline_ms]
      properties:
        deadline_ms: {$ref: '#/components/schemas/Deadline'}
        started: {$ref: '#/components/schemas/Started'}
        started_text: {type: array, items: {$ref: '#/components/schemas/IdText'}}
    FeedEvent:
      type: object
      required: [tick, deadline_ms, positions, results]
      additionalProperties: false
      properties:
        tick: {$ref: '#/components/schemas/Whole'}
        deadline_ms: {$ref: '#/components/schemas/Deadline'}
        started: {$ref: '#/components/schemas/Started'}
        started_text: {type: array, items: {$ref: '#/components/schemas/IdText'}}
        positions:
          type: [integer, 'null']
          minimum: 0
          description: How many saved positions the tick had in the whole cluster. Null if the feed has no query, or no region had the tick from every shard.
        partial: {type: boolean, description: The feed may have had more queries in this tick. They are forgotten or were lost in a restore.}
        results: {type: array, items: {$ref: '#/components/schemas/Result'}}
    Frames:
      description: Chosen by Accept. The layout is in docs/api.md.
    Path:
      type: object
      required: [positions]
      additionalProperties: false
      properties:
        positions:
          type: array
          items:
            type: object
            required: [tick, edge, offset_m]
            additionalProperties: false
            properties:
              tick: {$ref: '#/components/schemas/Whole'}
              edge: {type: integer}
              offset_m: {type: number}
              lat: {type: number}
              lon: {type: number}
    Member:
      type: object
      required: [id, host, http_port, peer_port]
      additionalProperties: false
      properties:
        id: {type: integer, minimum: 0, maximum: 9999}
        host: {type: string, description: A name or address. No other member may have one of these ports there.}
        http_port: {type: integer}
        peer_port: {type: integer}
        zone: {type: string}
    Bounds:
      type: object
      required: [south, west, north, east]
      additionalProperties: false
      properties: {south: {type: number}, west: {type: number}, north: {type: number}, east: {type: number}}
    Tenure:
      type: object
      required: [role]
      additionalProperties: true
      properties:
        role: {type: string, enum: [following, owning, handed_over]}
        first_tick: {type: [integer, 'null'], format: int64, description: The first that it owns.}
        known_from: {type: [integer, 'null'], format: int64, description: It has every acknowledged position from this tick on.}
        limit:
          type: [object, 'null']
          description: Where a successor is to take over. It is final once the role is handed_over.
          additionalProperties: true
          properties:
            tick: {type: integer, format: int64}
            successor: {type: string}
            urls: {type: array, items: {type: string}}
        forcible:
          type: [object, 'null']
          description: The standby that release 0.6.0 allowed to be forced after that tick. This cluster serves nothing until it is released.
          additionalProperties: true
          properties:
            standby: {type: string}
            after_tick: {type: integer, format: int64}
        copying: {type: boolean, description: Whether some of its predecessor's ticks are still to come.}
    Status:
      description: Later releases add fields, here and in its parts.
      type: object
      required: [server, servers, clock, tick_ms, window, loads]
      additionalProperties: true
      properties:
        server: {type: integer}
        version: {type: string}
        commit: {type: string}
        majority: {type: boolean, description: Whether this server reaches one.}
        problems: {type: array, items: {type: string}, description: Empty if all is well.}
        now_ms: {type: integer, format: int64, description: The cluster's Unix time.}
        servers:
          type: array
          items:
            title: Server
            type: object
            required: [id, url, up]
            additionalProperties: true
            properties:
              id: {type: integer}
              url: {type: string}
              zone: {type: string}
              up: {type: boolean}
              retiring: {type: boolean}
              draining: {type: [string, 'null'], description: 'Why it is giving work to the others, if it is.'}
        retired: {type: array, items: {type: integer}, description: The servers that have left for good.}
        survives_zone_loss: {type: boolean, description: Whether every group would now keep a majority without any one zone.}
        replicas: {type: integer, description: 'How many each shard should have, if there are so many servers.'}
        replicas_in_place: {type: boolean, description: 'Whether every group now has those that it should, all working.'}
        cluster_id: {type: string}
        history: {type: [string, 'null'], description: 'Names the founding of the cluster, and never changes.'}
        restored_ms: {type: integer, format: int64, description: 'When an earlier release last restored the cluster in place, or 0. A cluster that `--restore` founded has 0, and its `tenure` gives the tick.'}
        graph: {type: string, description: The fingerprint of the graph's files.}
        tenure: {$ref: '#/components/schemas/Tenure'}
        standby:
          type: [object, 'null']
          additionalProperties: true
          properties:
            of: {type: string, description: The id of the cluster that it follows.}
            copied_through: {type: [integer, 'null'], format: int64}
            lag_ms: {type: [integer, 'null'], format: int64, description: From a tick's close there until it is here.}
            ticks_to_whole: {type: integer, format: int64}
            off_map_percent: {type: integer, description: Of the positions that this server has copied.}
            whole: {type: boolean, description: Whether it could take over now at no cost.}
        tokens_digest: {type: [string, 'null'], description: Equal on servers that have loaded the same tokens.}
        certificates:
          type: array
          items:
            title: Certificate
            type: object
            required: [role, serial, expires_ms]
            additionalProperties: true
            properties: {role: {type: string}, serial: {type: string}, expires_ms: {type: integer, format: int64}}
        clock: {type: string, enum: [wall, manual]}
        tick_ms: {type: integer}
        close_delay_ms: {type: integer}
        deadline_delay_ms: {type: integer, description: From a tick's close to its deadline.}
        window: {type: integer}
        fixed_through: {type: integer, format: int64, description: 'The newest tick whose queries are final, or -1.'}
        control_leader: {type: [integer, 'null']}
        control_voters: {type: array, items: {type: integer}}
        shards:
          type: array
          items:
            title: Shard
            type: object
            additionalProperties: true
            properties:
              shard: {type: integer}
              leader: {type: [integer, 'null']}
              replicas: {type: array, items: {type: integer}}
              generation: {type: integer}
              first_tick: {type: integer, format: int64, description: That of this generation.}
        resharding:
          title: Resharding
          description: The new shards that the log is being copied into, and their first tick once that is decided.
          type: [object, 'null']
          additionalProperties: true
          properties: {shards: {type: integer}, first_tick: {type: [integer, 'null'], format: int64}}
        map:
          title: RegionMap
          type: [object, 'null']
          additionalProperties: true
          properties: {number: {type: integer, format: int64}, servers: {type: array, items: {type: integer}}}
        teams:
          title: Teams
          type: object
          additionalProperties: true
          properties:
            count: {type: integer}
            servers: {type: array, items: {type: array, items: {type: integer}}}
            limit: {type: string, description: 'Why there are no more, as a word.'}
            why: {type: string}
        headroom:
          title: Headroom
          type: object
          additionalProperties: true
          properties:
            vehicles: {type: integer, format: int64}
            room_for_vehicles: {type: integer, format: int64}
            queries: {type: integer, format: int64}
            room_for_queries: {type: integer, format: int64}
            smallest_heap_bytes: {type: integer, format: int64}
        process_cpu_ms: {type: integer, format: int64}
        rss_bytes: {type: integer, format: int64}
        ticks: {type: array, items: {type: object, additionalProperties: true}, description: This server's work in its latest ticks.}
        critical_paths:
          type: array
          description: Which step on which server each of the cluster's recent ticks waited for. Empty on the manual clock.
          items:
            title: CriticalPath
            type: object
            additionalProperties: true
            required: [tick, late, steps]
            properties:
              tick: {type: integer, format: int64}
              late: {type: boolean}
              steps:
                type: array
                items:
                  title: CriticalStep
                  type: object
                  additionalProperties: true
                  required: [step, server, ms]
                  properties:
                    step: {type: string}
                    server: {type: integer}
                    ms: {type: integer, format: int64}
        own_query_prefix: {type: string, description: 'For a token with the right watch and not query, how the names of the queries that it may add and end begin.'}
        fixes:
          description: The positions that the servers which are up answered for in the last minute, repeats included.
          type: object
          required: [received, accepted]
          additionalProperties: true
          properties:
            received: {type: integer, format: int64}
            accepted: {type: integer, format: int64}
            with_max_age: {type: integer, format: int64, description: Those that came in batches with max_age_ms.}
            to_result_ms: {type: [integer, 'null'], description: "The mean time from an accepted fix that stated its own time until its tick's results were written."}
        loads:
          type: array
          description: >
            For each server that is up, its matching CPU over its last ten ticks, its cores over ten seconds, and the results that it wrote to subscribers
            in the last minute.
          items:
            title: Load
            type: object
            required: [server, match_cpu_ms, cores, on_time, stale]
            additionalProperties: true
            properties:
              server: {type: integer}
              match_cpu_ms: {type: number}
              cores: {type: number}
              on_time: {type: number}
              stale: {type: number}
              fixes: {type: object, additionalProperties: true, description: Its part of the sums behind fixes.}
