# tests/openapi.test.js checks this against a running cluster.
openapi: 3.1.0
info:
  title: Leaseflow
  version: 0.1.0
  description: What every worker serves. reference/api.md says what the answers mean.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7400
# An open cluster needs no token. On a secured one, a call needs its `x-scope`, or else admin.
# `read:{key}` and `read:{prefix}` are met by `read`, and by `read:` with any start of that name.
security: [{ token: [] }, {}]

paths:
  /v1/workflows/{name}:
    post:
      operationId: run
      x-scope: run:{name}
      summary: Run a workflow, as one strictly serializable transaction
      description: A query is run in the same way. It looks any id up, and stores nothing.
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Traceparent"
        - name: Leaseflow-Trace
          in: header
          description: >-
            With this, or a sampled traceparent, the answer has a Server-Timing header, with the
            milliseconds of queue, gather, run and commit.
          schema: { type: string, enum: ["1"] }
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: The workflow's arguments, at most 1 MiB.
        required: true
        content: { application/json: { schema: {} } }
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/watch/{name}:
    post:
      operationId: watch
      x-scope: run:{name}
      summary: Give a query's result once it is not the one last seen, or the time is over
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Seen"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: The query's arguments, at most 1 MiB.
        required: true
        content: { application/json: { schema: {} } }
      responses:
        "200":
          description: A result from after the call began. If the time ran out, `digest` is the one that was sent.
          content:
            application/json:
              schema:
                type: object
                required: [status, result, digest]
                properties:
                  status: { const: committed }
                  result: {}
                  digest: { type: string }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/dry-runs/{name}:
    post:
      operationId: dryRun
      x-scope: run,read
      summary: Run a workflow on the real keys with no effects, and say what it would have done
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content: { application/json: { schema: {} } }
      responses:
        "200":
          description: It has `code` and `message` if it would abort, and otherwise the rest.
          content:
            application/json:
              schema:
                type: object
                required: [status, would]
                properties:
                  status: { const: dry_run }
                  would: { enum: [commit, abort] }
                  code: { type: string }
                  message: { type: string }
                  result: {}
                  writes:
                    type: array
                    items: { type: object, properties: { key: { type: string }, sortKey: { $ref: "#/components/schemas/SortKey" }, value: {}, expiresAtMs: { type: integer, format: int64 }, deleted: { const: true } } }
                  events:
                    type: array
                    items: { type: object, properties: { topic: { type: string }, value: {} } }
                  timers:
                    type: array
                    items:
                      type: object
                      properties: { workflow: { type: string }, arguments: {}, atMs: { type: integer, format: int64 }, id: { type: [string, "null"] } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/outcomes/{id}:
    get:
      operationId: outcome
      x-scope: read
      summary: An id's outcome, as running it gave it
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "404": { $ref: "#/components/responses/Absent" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/outcomes/{id}/cancel:
    post:
      operationId: cancel
      x-scope: run,read
      summary: Abort an id for good unless it has an outcome, and give the outcome either way
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/topics/{topic}/receive:
    post:
      operationId: receive
      x-scope: consume:{topic}
      summary: Lease some of a topic's events, as soon as there are any
      parameters:
        - $ref: "#/components/parameters/Topic"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                max: { type: integer, format: int64, minimum: 1, maximum: 10000, default: 100 }
                waitMs: { type: integer, format: int64, minimum: 0, maximum: 60000, default: 0 }
                leaseMs: { type: integer, format: int64, minimum: 1, maximum: 43200000, default: 30000 }
      responses:
        "200":
          description: Each is offered again, with the same id, unless it is acknowledged within `leaseMs`.
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events:
                    type: array
                    items: { $ref: "#/components/schemas/Event" }
                  receipt:
                    type: integer
                    format: int64
                    description: With any events, what `release` takes.
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/topics/{topic}/ack:
    post:
      operationId: acknowledge
      x-scope: consume:{topic}
      summary: Remove events for good
      parameters:
        - $ref: "#/components/parameters/Topic"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: { type: array, maxItems: 10000, items: { type: string } }
      responses:
        "200":
          description: It is durable. A repeat or an unknown id is no error.
          content:
            application/json:
              schema:
                type: object
                required: [status]
                properties:
                  status: { const: committed }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/topics/{topic}/lease:
    post:
      operationId: leaseEvents
      x-scope: consume:{topic}
      summary: Make the leases of events that were received end `leaseMs` from now
      parameters:
        - $ref: "#/components/parameters/Topic"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [events, leaseMs]
              properties:
                events:
                  type: array
                  maxItems: 10000
                  items:
                    type: object
                    required: [id, attempt]
                    properties:
                      id: { type: string }
                      attempt: { type: integer, format: int64, minimum: 1, maximum: 65535 }
                leaseMs: { type: integer, format: int64, minimum: 0, maximum: 43200000 }
      responses:
        "200":
          description: Those that are `lost` have been delivered again or acknowledged, or are out of reach.
          content:
            application/json:
              schema:
                type: object
                required: [status, lost]
                properties:
                  status: { const: committed }
                  lost: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/topics/{topic}/release:
    post:
      operationId: releaseEvents
      x-scope: consume:{topic}
      summary: Give back events of one delivery that were never handled, which counts no attempt
      parameters:
        - $ref: "#/components/parameters/Topic"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids, receipt]
              properties:
                ids: { type: array, maxItems: 10000, items: { type: string } }
                receipt: { type: integer, format: int64, minimum: 1 }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1ack/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/topics/{topic}/peek:
    post:
      operationId: peekEvents
      x-scope: consume:{topic}
      summary: Some of a topic's events, about the oldest first, with no lease
      parameters:
        - $ref: "#/components/parameters/Topic"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                max: { type: integer, format: int64, minimum: 1, maximum: 10000, default: 10 }
      responses:
        "200":
          description: As of a moment ago. Some may be leased.
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/keys:
    get:
      operationId: keys
      x-scope: read:{prefix}
      summary: A page of the keys that begin with a prefix, in the order of their bytes
      description: >
        Not a snapshot. A listing has every key that existed from before its first page
        until its last, once, and none that was deleted before it began.
      parameters:
        - { name: prefix, in: query, schema: { type: string, default: "" } }
        - name: start
          in: query
          description: The `next` of the page before. Leave it out for the first page.
          schema: { type: string }
        - name: as_loaded
          in: query
          description: Has a standby or an unfinished restore give what it has loaded, which is no one cut.
          schema: { type: boolean, default: false }
        - name: reverse
          in: query
          description: From the last name to the first.
          schema: { type: boolean, default: false }
        - name: values
          in: query
          description: Gives each key's value too. Each was committed, but not all at one moment.
          schema: { type: boolean, default: false }
        - name: limit
          in: query
          description: At most 1,000, or the `nextLimit` of the page before.
          schema: { type: integer, format: int64, minimum: 1, maximum: 20000, default: 100 }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: A page may be short or empty. Only a `next` of null ends the listing.
          content: { application/json: { schema: { $ref: "#/components/schemas/KeyPage" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/keys/{key}:
    get:
      operationId: get
      x-scope: read:{key}
      summary: A strictly serializable read
      description: A sorted collection is refused, with `bad_request`.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The key has a value.
          content: { application/json: { schema: { $ref: "#/components/schemas/KeyValue" } } }
        "404": { $ref: "#/components/responses/Absent" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/ranges/{key}:
    post:
      operationId: range
      x-scope: read:{key}
      summary: A strictly serializable read of a range of a sorted collection
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                from: { $ref: "#/components/schemas/SortKey", description: Inclusive. }
                to: { $ref: "#/components/schemas/SortKey", description: Exclusive. }
                prefix: { $ref: "#/components/schemas/SortKey" }
                after: { $ref: "#/components/schemas/SortKey", description: The `next` of the page before. }
                reverse: { type: boolean, default: false }
                limit: { type: integer, format: int64, minimum: 1, maximum: 1000, default: 100 }
      responses:
        "200":
          description: It has `next` if it is full. A key with a plain value is refused.
          content:
            application/json:
              schema:
                type: object
                required: [entries]
                properties:
                  entries:
                    type: array
                    items:
                      type: object
                      required: [key, value]
                      properties: { key: { $ref: "#/components/schemas/SortKey" }, value: {} }
                  next: { $ref: "#/components/schemas/SortKey" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/leases/{key}:
    get:
      operationId: lease
      x-scope: read:{key}
      summary: Who holds a key. Asking moves nothing.
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Each new holder's token is higher than any before. A key with neither a value nor a holder shows 0.
          content: { application/json: { schema: { $ref: "#/components/schemas/Lease" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/deployments:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: deployments
      x-scope: monitor
      summary: The latest deployments
      responses:
        "200":
          description: Newest first, so the first is current.
          content: { application/json: { schema: { $ref: "#/components/schemas/Deployments" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    post:
      operationId: deploy
      x-scope: deploy
      summary: Switch every worker to new code
      parameters:
        - name: allow_removing
          in: query
          description: Without it, code that lacks a workflow which is served now is refused.
          schema: { type: boolean, default: false }
        - name: was_accepted
          in: query
          description: For code that a cluster has served before. It may then be slower to load than new code, and may draw random numbers or read the clock as it loads.
          schema: { type: boolean, default: false }
        - { name: author, in: query, schema: { type: string } }
        - { name: message, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/Replaces"
      requestBody:
        description: A bundle, as `leaseflow deploy` compiles it.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200": { $ref: "#/components/responses/Deployed" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/deployments/{number}/rollback:
    post:
      operationId: rollBack
      x-scope: deploy
      summary: Deploy the code of an earlier deployment again, under a new number
      parameters:
        - { name: number, in: path, required: true, schema: { type: integer, format: int64 } }
        - name: allow_removing
          in: query
          description: Whether it may lack workflows that are served now.
          schema: { type: boolean, default: false }
        - { name: author, in: query, schema: { type: string } }
        - { name: message, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/Replaces"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Deployed" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/trial:
    get:
      operationId: trial
      x-scope: monitor
      summary: The latest trial, whether it is open or not
      parameters:
        - name: current
          in: query
          description: Whether every live worker must first report what it has found.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/LatestTrial" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/trials:
    post:
      operationId: beginTrial
      x-scope: deploy
      summary: Give new code a share of the runs, beside the current code
      parameters:
        - { name: percent, in: query, required: true, schema: { type: integer, format: int64, minimum: 0, maximum: 100 } }
        - name: compare
          in: query
          description: Whether it only runs beside the current code, and commits nothing.
          schema: { type: boolean, default: false }
        - name: stop_after
          in: query
          description: How many failures stop it. The default is 10.
          schema: { type: integer, format: int64, minimum: 1 }
        - name: allow_removing
          in: query
          description: Whether it may lack workflows that are served now.
          schema: { type: boolean, default: false }
        - { name: author, in: query, schema: { type: string } }
        - { name: message, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/Replaces"
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: A bundle, as `leaseflow deploy` compiles it.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: Every live worker has loaded it, or it has ended already.
          content: { application/json: { schema: { $ref: "#/components/schemas/Deployed" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/trials/{number}:
    put:
      operationId: setTrial
      x-scope: deploy
      summary: Change an open trial's share
      parameters:
        - { name: number, in: path, required: true, schema: { type: integer, format: int64 } }
        - name: Leaseflow-Seen-Revision
          in: header
          description: If the share was set after this revision of the view, nothing changes.
          schema: { type: integer, format: int64, minimum: 0 }
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [percent]
              properties: { percent: { type: integer, format: int64, minimum: 0, maximum: 100 } }
      responses:
        "200": { $ref: "#/components/responses/LatestTrial" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/trials/{number}/promote:
    post:
      operationId: promoteTrial
      x-scope: deploy
      summary: Make a trial's code current
      parameters:
        - { name: number, in: path, required: true, schema: { type: integer, format: int64 } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/LatestTrial" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/trials/{number}/stop:
    post:
      operationId: stopTrial
      x-scope: deploy
      summary: End a trial, and deploy the current code again
      parameters:
        - { name: number, in: path, required: true, schema: { type: integer, format: int64 } }
        - { name: author, in: query, schema: { type: string } }
        - { name: message, in: query, schema: { type: string } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/LatestTrial" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/export:
    get:
      operationId: export
      x-scope: read:{prefix}
      summary: Every user key, with its value at one consistent snapshot
      description: A standby or an unfinished restore has no snapshot yet, and is `unavailable`.
      parameters:
        - { name: prefix, in: query, schema: { type: string, default: "" } }
        - name: as_loaded
          in: query
          description: Has a standby or an unfinished restore give what it has loaded, which is no one cut.
          schema: { type: boolean, default: false }
        - name: cursor
          in: query
          description: Whether to say, in the header Leaseflow-Cursor, where the change feed continues it.
          schema: { type: boolean, default: false }
        - name: share
          in: query
          description: Such as 2/8, for the second of eight shares. The header Leaseflow-Snapshot names its snapshot.
          schema: { type: string }
        - name: snapshot
          in: query
          description: That of another share, which is still being read.
          schema: { type: string }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: >
            The schema is that of each line. A failure breaks the stream off. With
            `Accept: application/jsonl; end=marked`, one more line, `{"end":true}`, ends a whole one.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/KeyValue" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/dead-letters:
    get:
      operationId: deadLetters
      x-scope: read
      summary: Every event in the topic leaseflow.dead-letters, without leasing any
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: >
            The schema is that of each line. A failure breaks the stream off. With
            `Accept: application/jsonl; end=marked`, one more line, `{"end":true}`, ends a whole one.
          content:
            application/jsonl:
              schema:
                type: object
                required: [id, value]
                properties:
                  id: { type: string, description: "The event's, which acknowledges it." }
                  value: { $ref: "#/components/schemas/Failure" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/backup:
    get:
      operationId: backup
      x-scope: backup
      summary: Every key and id, and the deployment, at one consistent snapshot
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: What `leaseflow restore` reads. A failure breaks the stream off.
          content: { application/octet-stream: { schema: {} } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/restore:
    post:
      operationId: restoreStep
      x-scope: admin
      summary: Take one step of a restore. It is for `leaseflow restore`, and may change.
      parameters:
        - { name: incarnation, in: query, schema: { type: string }, description: The store's when this run began. }
      requestBody:
        required: true
        content: { application/json: { schema: {} } }
      responses:
        "200":
          description: How the restore stands.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/restore/batches:
    post:
      operationId: restoreBatch
      x-scope: admin
      summary: Load one batch of a restore. It is for `leaseflow restore`, and may change.
      requestBody:
        required: true
        content: { application/octet-stream: { schema: {} } }
      responses:
        "200":
          description: It is loaded.
          content: { application/json: { schema: { type: "null" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/restore/parts:
    post:
      operationId: restorePart
      x-scope: admin
      summary: Check or load one part of an archive. It is for `leaseflow restore`, and may change.
      requestBody:
        required: true
        content: { application/json: { schema: {} } }
      responses:
        "200":
          description: It is done.
          content: { application/octet-stream: { schema: {} } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/archive:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: archive
      x-scope: monitor
      summary: What the archive can restore, its lag and its gaps
      responses:
        "200":
          description: How it stands.
          content: { application/json: { schema: { $ref: "#/components/schemas/Archive" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    put:
      operationId: startArchive
      x-scope: admin
      summary: Turn the archive on, or change how long it keeps things
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: { type: string, description: "`file:///a/shared/folder` or `s3://bucket/prefix`." }
                keepMs: { type: integer, format: int64, minimum: 1000, description: "With none, an archive keeps what it did, and a new one 30 days." }
                revision: { type: integer, format: int64, description: "If the archive's is another by now, nothing changes." }
      responses:
        "200":
          description: It is on, and has waited up to 4 s for the cut after which the feed begins. It can be restored once it has `latestMs`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Archive" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    delete:
      operationId: stopArchive
      x-scope: admin
      summary: Turn the archive off
      parameters:
        - { name: revision, in: query, description: "If the archive's is another by now, nothing changes.", schema: { type: integer, format: int64 } }
        - { name: abandonStandby, in: query, description: "End the lease though the archive cannot be reached to tell the standby, which must never be promoted.", schema: { type: boolean } }
      responses:
        "200":
          description: It is off.
          content: { application/json: { schema: { $ref: "#/components/schemas/Archive" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/standby:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: standby
      x-scope: monitor
      summary: Whether the cluster is a standby, and how far behind
      responses:
        "200":
          description: How it stands.
          content: { application/json: { schema: { $ref: "#/components/schemas/Standby" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    put:
      operationId: follow
      x-scope: admin
      summary: Make a new cluster keep following another's archive
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: { type: string }
                unguarded: { type: boolean, description: Do not ask the primary to serve under a lease. }
      responses:
        "200":
          description: It has begun.
          content: { application/json: { schema: { $ref: "#/components/schemas/Standby" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/standby/promote:
    post:
      operationId: promote
      x-scope: admin
      summary: Stop a standby's primary for good, and open the standby
      description: It does not wait for that, and may be repeated. A later call can allow more, and takes nothing back.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                acceptDataLoss: { type: boolean, description: "If the primary is silent, go on without it once its lease has ended." }
                primaryIsStopped: { type: boolean, description: "With `acceptDataLoss`, wait for no lease, since no worker of the primary runs." }
      responses:
        "200":
          description: It serves once its stage is `promoted`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Standby" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/changes:
    get:
      operationId: changes
      x-scope: read:{prefix}
      summary: Every committed transaction's changes, in order
      parameters:
        - { name: after, in: query, description: A cursor., schema: { type: string } }
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - { name: prefix, in: query, schema: { type: string, default: "" } }
        - { name: share, in: query, description: One part of the keys., schema: { type: string, pattern: "^[0-9]+/[0-9]+$" } }
        - { name: follow, in: query, schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: >
            The schema is that of each line. A failure breaks the stream off. With
            `Accept: application/jsonl; end=marked`, one more line, `{"end":true}`, ends a whole one.
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/FeedLine" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/history/{key}:
    get:
      operationId: history
      x-scope: read:{key}
      summary: A page of one key's history
      parameters:
        - $ref: "#/components/parameters/Key"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - { name: after, in: query, description: The last page's `next`., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 1000, default: 100 } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Oldest first. With no times, it is the last day.
          content: { application/json: { schema: { $ref: "#/components/schemas/HistoryPage" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/past/{key}:
    get:
      operationId: pastValue
      x-scope: read:{key}
      summary: A key's value at a time
      parameters:
        - $ref: "#/components/parameters/Key"
        - { name: at_unix_ms, in: query, required: true, schema: { type: integer, format: int64, minimum: 0 } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The last cut that is dated by then, and what the key held.
          content: { application/json: { schema: { $ref: "#/components/schemas/PastValue" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/id-window:
    put:
      operationId: setIdWindow
      x-scope: admin
      summary: Set how long ids are kept
      parameters:
        - name: Leaseflow-Horizon-Floor
          in: header
          description: Replaces the body's horizon with the cluster's time less the length, or with this if that is later. Give 0 unless you restore another cluster's horizon.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: Leaseflow-Seen-Revision
          in: header
          description: If the window was set after this revision of the view, nothing changes.
          schema: { type: integer, format: int64, minimum: 0 }
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: A horizon can never be lowered, so prefer `Leaseflow-Horizon-Floor` to your own clock. One that the cluster's clocks have not passed is refused.
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/IdWindow" } } }
      responses:
        "200":
          description: The window as it now stands. Every worker enforces it.
          content: { application/json: { schema: { $ref: "#/components/schemas/IdWindow" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/upgrade:
    get:
      operationId: upgrade
      x-scope: monitor
      summary: The cluster's version, each node's, and whether it can be raised
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: How far an upgrade has got.
          content: { application/json: { schema: { $ref: "#/components/schemas/Upgrade" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      x-scope: admin
      summary: Raise the cluster's version, for good
      description: It is refused with `upgrade_pending` while there are obstacles. It may be repeated.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Every worker has heard of the new version, or there was nothing to do.
          content: { application/json: { schema: { $ref: "#/components/schemas/Upgrade" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/tokens:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: tokens
      x-scope: admin
      summary: The access tokens that are good, without their secrets
      responses:
        "200": { $ref: "#/components/responses/TokenSpecs" }
        default: { $ref: "#/components/responses/NoOutcome" }
    post:
      operationId: createToken
      x-scope: admin
      summary: Make an access token
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/TokenSpec" } } }
      responses:
        "200":
          description: Its secret, which is never shown again.
          content:
            application/json:
              schema: { type: object, required: [token], properties: { token: { type: string } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/tokens/exchange:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: exchange
      security: []
      summary: Exchange an issuer's JWT for a token
      description: A JWT that is not sound gets 401, and one that matches no issuer gets 403.
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: object, required: [jwt], properties: { jwt: { type: string, maxLength: 16384 } } }
      responses:
        "200":
          description: It ends with the JWT, or after 12 hours.
          content: { application/json: { schema: { $ref: "#/components/schemas/Exchanged" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    delete:
      operationId: revokeTokenNamedExchange
      x-scope: admin
      summary: As `revokeToken`, for a token with this name
      responses:
        "200": { $ref: "#/components/responses/TokenSpecs" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      x-scope: admin
      summary: Revoke every access token with this name, and list those that are left
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/TokenSpecs" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/sign-in:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: signIn
      security: []
      summary: Begin to sign a person in, by an issuer's device flow
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                issuer: { type: [string, "null"], description: The default is the first that has a device flow. }
      responses:
        "200":
          description: Show the person the URL and the code, and poll.
          content: { application/json: { schema: { $ref: "#/components/schemas/SignInPrompt" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/sign-in/poll:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    post:
      operationId: pollSignIn
      security: []
      summary: Ask once whether that person has agreed
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SignInAttempt" } } }
      responses:
        "200":
          description: An attempt that was declined, or has lasted too long, gets 403.
          content: { application/json: { schema: { $ref: "#/components/schemas/SignInProgress" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/issuers:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: issuers
      x-scope: admin
      summary: The rules by which JWTs are exchanged for tokens
      responses:
        "200": { $ref: "#/components/responses/Issuers" }
        default: { $ref: "#/components/responses/NoOutcome" }
    post:
      operationId: addIssuer
      x-scope: admin
      summary: Add one
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Issuer" } } }
      responses:
        "200": { $ref: "#/components/responses/Issuers" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/issuers/{name}:
    delete:
      operationId: removeIssuer
      x-scope: admin
      summary: Remove an issuer, revoke its tokens, and list the issuers that are left
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Issuers" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/audit:
    parameters:
      - $ref: "#/components/parameters/Timeout"
    get:
      operationId: auditLog
      x-scope: admin
      summary: Every event of the audit log, in no order, whether or not it has been acknowledged
      parameters:
        - { name: since_unix_ms, in: query, schema: { type: integer, format: int64 } }
      responses:
        "200":
          description: The schema is that of each line. It ends or breaks off as an export does.
          headers:
            Leaseflow-Audit: { schema: { type: string, enum: ["on", "off"] } }
          content: { application/jsonl: { schema: { $ref: "#/components/schemas/AuditEvent" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    put:
      operationId: startAudit
      x-scope: admin
      summary: Turn the audit log on, at every worker of a secured cluster
      responses:
        "200":
          description: It is on.
          content: { application/json: { schema: { $ref: "#/components/schemas/AuditState" } } }
        default: { $ref: "#/components/responses/NoOutcome" }
    delete:
      operationId: stopAudit
      x-scope: admin
      summary: Turn it off
      responses:
        "200":
          description: It is off.
          content: { application/json: { schema: { $ref: "#/components/schemas/AuditState" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/workflows:
    post:
      operationId: runByName
      x-scope: run:{name}
      summary: As `run`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Traceparent"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/paths/~1v1~1workflows~1%7Bname%7D/post/requestBody" }
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/watch:
    post:
      operationId: watchByName
      x-scope: run:{name}
      summary: As `watch`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Seen"
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/paths/~1v1~1watch~1%7Bname%7D/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1watch~1%7Bname%7D/post/responses/200" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/dry-runs:
    post:
      operationId: dryRunByName
      x-scope: run,read
      summary: As `dryRun`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/paths/~1v1~1dry-runs~1%7Bname%7D/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1dry-runs~1%7Bname%7D/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/ranges:
    post:
      operationId: rangeByName
      x-scope: read:{key}
      summary: As `range`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      requestBody: { $ref: "#/paths/~1v1~1ranges~1%7Bkey%7D/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1ranges~1%7Bkey%7D/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/outcomes:
    get:
      operationId: outcomeByName
      x-scope: read
      summary: As `outcome`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "404": { $ref: "#/components/responses/Absent" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/outcomes/cancel:
    post:
      operationId: cancelByName
      x-scope: run,read
      summary: As `cancel`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/FirstSent"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Committed" }
        "409": { $ref: "#/components/responses/Aborted" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/topics/receive:
    post:
      operationId: receiveByName
      x-scope: consume:{topic}
      summary: As `receive`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
      requestBody: { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1receive/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1receive/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/topics/ack:
    post:
      operationId: acknowledgeByName
      x-scope: consume:{topic}
      summary: As `acknowledge`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
      requestBody: { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1ack/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1ack/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/topics/lease:
    post:
      operationId: leaseEventsByName
      x-scope: consume:{topic}
      summary: As `leaseEvents`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
      requestBody: { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1lease/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1lease/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/topics/release:
    post:
      operationId: releaseEventsByName
      x-scope: consume:{topic}
      summary: As `releaseEvents`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
      requestBody: { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1release/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1ack/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/topics/peek:
    post:
      operationId: peekEventsByName
      x-scope: consume:{topic}
      summary: As `peekEvents`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
      requestBody: { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1peek/post/requestBody" }
      responses:
        "200": { $ref: "#/paths/~1v1~1topics~1%7Btopic%7D~1peek/post/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/keys:
    get:
      operationId: getByName
      x-scope: read:{key}
      summary: As `get`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/paths/~1v1~1keys~1%7Bkey%7D/get/responses/200" }
        "404": { $ref: "#/components/responses/Absent" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/leases:
    get:
      operationId: leaseByName
      x-scope: read:{key}
      summary: As `lease`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/paths/~1v1~1leases~1%7Bkey%7D/get/responses/200" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/history:
    get:
      operationId: historyByName
      x-scope: read:{key}
      summary: As `history`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Until"
        - { name: after, in: query, description: The last page's `next`., schema: { type: string } }
        - { name: limit, in: query, schema: { type: integer, format: int64, minimum: 1, maximum: 1000, default: 100 } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Oldest first. With no times, it is the last day.
          content: { application/json: { schema: { $ref: "#/components/schemas/HistoryPage" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/past:
    get:
      operationId: pastValueByName
      x-scope: read:{key}
      summary: As `pastValue`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - { name: at_unix_ms, in: query, required: true, schema: { type: integer, format: int64, minimum: 0 } }
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The last cut that is dated by then, and what the key held.
          content: { application/json: { schema: { $ref: "#/components/schemas/PastValue" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/tokens:
    delete:
      operationId: revokeTokenByName
      x-scope: admin
      summary: As `revokeToken`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/TokenSpecs" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/by-name/issuers:
    delete:
      operationId: removeIssuerByName
      x-scope: admin
      summary: As `removeIssuer`, with the name where no proxy rewrites it
      parameters:
        - $ref: "#/components/parameters/Name"
        - $ref: "#/components/parameters/Target"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Issuers" }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/status:
    get:
      operationId: status
      x-scope: monitor
      summary: This worker, and its view of the others
      parameters:
        - name: current
          in: query
          description: Wait for the store's view, in place of the last that this worker heard.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: Without `current`, it is given even while the store is down.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/overview:
    get:
      operationId: overview
      x-scope: monitor
      summary: The whole cluster's last second, as the dashboard shows it
      responses:
        "200":
          description: It is given even while the store or other workers are down.
          content: { application/json: { schema: { $ref: "#/components/schemas/Overview" } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /v1/batch:
    get:
      operationId: batch
      x-scope: any
      summary: Switch this connection to the batched protocol
      parameters:
        - { name: Upgrade, in: header, required: true, schema: { const: leaseflow-batch/4 } }
      responses:
        "101": { description: Frames follow. }
        default: { $ref: "#/components/responses/NoOutcome" }
    post:
      operationId: batchedCall
      x-scope: any
      summary: One operation of the batched protocol, where a proxy passes no upgrade
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        description: An `Operation`, which needs its own scope. With none, the answer is empty too.
        content: { application/x-leaseflow-batch-4: {} }
      responses:
        "200":
          description: Its `Answer`.
          content: { application/x-leaseflow-batch-4: { schema: {} } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /healthz:
    get:
      operationId: health
      security: []
      summary: Whether the process is up
      responses:
        "200": { $ref: "#/components/responses/Text" }

  /readyz:
    get:
      operationId: readiness
      security: []
      summary: Whether it can serve, and if not, why
      responses:
        "200": { $ref: "#/components/responses/Text" }
        "503": { $ref: "#/components/responses/Text" }

  /metrics:
    get:
      operationId: metrics
      x-scope: monitor
      summary: Counters and histograms for Prometheus
      responses:
        "200":
          description: OpenMetrics text.
          content: { application/openmetrics-text: { schema: { type: string } } }
        default: { $ref: "#/components/responses/NoOutcome" }

  /:
    get:
      operationId: dashboard
      security: []
      summary: The dashboard
      responses:
        "200":
          description: A page with no data in it.
          content: { text/html: { schema: { type: string } } }

  /dashboard/{file}:
    get:
      operationId: dashboardFile
      security: []
      summary: One of the dashboard's files
      parameters:
        - { name: file, in: path, required: true, schema: { type: string } }
      responses:
        "200":
          description: A script, a style sheet or an image.
          content:
            text/javascript: { schema: { type: string } }
            text/css: { schema: { type: string } }
            image/svg+xml: { schema: { type: string } }
        default: { $ref: "#/components/responses/NoOutcome" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    Topic:
      name: topic
      in: path
      required: true
      schema: { type: string, pattern: "^[A-Za-z0-9_.:-]{1,128}$" }
    Id: { name: id, in: path, required: true, schema: { $ref: "#/components/schemas/Id" } }
    Key:
      name: key
      in: path
      required: true
      description: At most 512 bytes of UTF-8.
      schema: { type: string }
    Name:
      name: name
      in: query
      required: true
      description: The workflow, id, topic, key or token.
      schema: { type: string }
    Target:
      name: Leaseflow-Target
      in: header
      description: >
        The path and query as they were sent, from `/v1` on. Any call may have it, and is then
        refused if a proxy has changed them. A parameter `target="..."` in `Accept` does the same.
      schema: { type: string }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: With an id, it takes effect at most once, and a repeat gets the first outcome.
      schema: { $ref: "#/components/schemas/Id" }
    Seen:
      name: Leaseflow-Seen
      in: header
      description: The `digest` of the last result, from any worker. Without it, the call does not wait.
      schema: { type: string }
    Traceparent:
      name: traceparent
      in: header
      description: A W3C trace context, which is logged if the workflow fails.
      schema: { type: string }
    FirstSent:
      name: Leaseflow-First-Sent
      in: header
      description: >
        When the id was first sent, in Unix milliseconds. The same on each retry.
        With an id window, it is required to run or to cancel.
      schema: { type: integer, format: int64 }
    Since:
      name: since_unix_ms
      in: query
      description: The earliest `at` of a line.
      schema: { type: integer, format: int64, minimum: 0 }
    Until:
      name: until_unix_ms
      in: query
      description: The latest `at` of a line.
      schema: { type: integer, format: int64, minimum: 0 }
    Replaces:
      name: Leaseflow-Replaces
      in: header
      description: Unless the deployment with this number is current, nothing is deployed.
      schema: { type: integer, format: int64, minimum: 0 }
    Timeout:
      name: Leaseflow-Timeout-Ms
      in: header
      description: Bounds the wait, and does not cancel the work.
      schema: { type: integer, format: int64, minimum: 0, default: 10000 }

  headers:
    Replayed:
      description: Present if an earlier request decided the outcome.
      schema: { const: "true" }

  responses:
    Committed:
      description: The writes are on a majority of the store. Final.
      headers: { Idempotent-Replayed: { $ref: "#/components/headers/Replayed" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Committed" } } }
    Aborted:
      description: It had no effects. Final.
      headers: { Idempotent-Replayed: { $ref: "#/components/headers/Replayed" } }
      content: { application/json: { schema: { $ref: "#/components/schemas/Aborted" } } }
    NoOutcome:
      description: >
        `refused` (4xx, 503) had no effects and never will.
        `unknown` may have taken effect, or may yet. It is 429, 503 or 504 if the request is safe
        to send again, and otherwise 500.
      content:
        application/json:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Refused"
              - $ref: "#/components/schemas/Unknown"
    Absent:
      description: The key has no value, or the id has no outcome yet.
      content: { application/json: { schema: { $ref: "#/components/schemas/Absent" } } }
    Deployed:
      description: Every live worker serves it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Deployed" } } }
    LatestTrial:
      description: The latest trial.
      content:
        application/json:
          schema:
            type: object
            required: [trial, is_data_withheld]
            properties:
              trial: { oneOf: [{ $ref: "#/components/schemas/TrialStatus" }, { type: "null" }] }
              is_data_withheld: { type: boolean, description: "Whether the differences are left out. Only `GET` has them, for the `read` scope." }
    TokenSpecs:
      description: The oldest first.
      content:
        application/json:
          schema:
            type: object
            required: [tokens]
            properties: { tokens: { type: array, items: { $ref: "#/components/schemas/TokenSpec" } } }
    Issuers:
      description: The oldest first.
      content:
        application/json:
          schema:
            type: object
            required: [issuers]
            properties: { issuers: { type: array, items: { $ref: "#/components/schemas/Issuer" } } }
    Text:
      description: A line for people.
      content: { text/plain: { schema: { type: string } } }

  schemas:
    Id:
      type: string
      description: At most 256 characters, besides any quotes. In quotes, as a string of RFC 8941, it is the same id.
      pattern: "^[!-~]{1,512}$"
    Names: { type: array, items: { type: string } }
    Committed:
      type: object
      required: [status, result]
      properties:
        status: { const: committed }
        result: {}
    Aborted:
      type: object
      required: [status, code, message]
      properties:
        status: { const: aborted }
        code:
          type: string
          description: The workflow's own, or `exception`, `limit_exceeded` or `cancelled`. It is `invalid_arguments` if a check that read the clock or drew a random number failed.
        message: { type: string }
    Refused:
      type: object
      required: [status, code, message]
      properties:
        status: { const: refused }
        code:
          enum:
            - bad_request
            - forbidden
            - id_expired
            - id_reused
            - invalid_arguments
            - upgrade_pending
            - cursor_expired
            - trial_open
            - method_not_allowed
            - not_found
            - overloaded
            - timeout
            - too_large
            - unauthenticated
            - unavailable
            - unknown_workflow
            - upgrade_required
        message: { type: string }
        original:
          description: With `id_reused`, the outcome of the id's first use, if the caller may read it.
          oneOf:
            - $ref: "#/components/schemas/Committed"
            - $ref: "#/components/schemas/Aborted"
    Unknown:
      type: object
      required: [status, code, message]
      properties:
        status: { const: unknown }
        code: { enum: [overloaded, timeout, unavailable] }
        message: { type: string }
    Absent:
      type: object
      required: [code, message]
      properties:
        code: { const: not_found }
        message: { type: string }
    Scopes:
      type: array
      minItems: 1
      items: { type: string, pattern: "^(monitor|read|read:.+|run|run:.+|consume|consume:.+|deploy|backup|admin)$" }
    TokenSpec:
      type: object
      required: [name, scopes]
      properties:
        name: { type: string, description: "1 to 64 letters, digits, - or _. An exchanged token's is ISSUER/SUBJECT." }
        scopes: { $ref: "#/components/schemas/Scopes" }
        expires_unix_ms: { type: integer, format: int64, description: Its end. Without one it lasts until it is revoked. }
        audit_reads: { type: boolean, description: Whether the audit log has each of its reads and runs. }
        maker: { type: string, readOnly: true, description: "The caller that made it, or its issuer's URL." }
        issuers: { type: array, items: { type: string }, readOnly: true, description: Those that gave it. }
    Issuer:
      type: object
      required: [name, url, audience, claims, scopes]
      properties:
        name: { type: string, pattern: "^[A-Za-z0-9_-]{1,64}$" }
        url: { type: string, description: Exactly what its JWTs have as iss. }
        audience: { type: string }
        claims:
          type: object
          description: At least one. Each must be that text, or a list which has it.
          additionalProperties: { type: string }
        scopes: { $ref: "#/components/schemas/Scopes" }
        audit_reads: { type: boolean }
    Exchanged:
      type: object
      required: [token, name, expires_unix_ms]
      properties:
        token: { type: string }
        name: { type: string }
        expires_unix_ms: { type: integer, format: int64 }
    SignInAttempt:
      type: object
      required: [issuer, device_code]
      properties: { issuer: { type: string }, device_code: { type: string } }
    SignInPrompt:
      type: object
      required: [attempt, url, user_code, interval_ms]
      properties:
        attempt: { $ref: "#/components/schemas/SignInAttempt" }
        url: { type: string }
        user_code: { type: string }
        interval_ms: { type: integer, format: int64, description: The least time between two polls. }
    SignInProgress:
      type: object
      required: [signed_in, slow_down_ms]
      properties:
        signed_in: { oneOf: [{ $ref: "#/components/schemas/Exchanged" }, { type: "null" }] }
        slow_down_ms: { type: integer, format: int64, description: What to add to the time between polls. }
    AuditState: { type: object, required: ["on"], properties: { "on": { type: boolean } } }
    AuditEvent:
      type: object
      required: [unix_ms, caller, action, target, from, allowed]
      properties:
        unix_ms: { type: integer, format: int64 }
        caller: { type: string }
        action: { type: string }
        target: { type: string }
        from: { type: string }
        allowed: { type: boolean }
        count: { type: integer, format: int64, description: How many refusals it sums. }
    SortKey:
      type: array
      minItems: 1
      maxItems: 8
      items: { type: [string, number] }
    KeyValue:
      type: object
      required: [key, value]
      properties:
        sortKey: { $ref: "#/components/schemas/SortKey", description: "In an export, for an entry of a collection." }
        key: { type: string }
        value: {}
        expiresAtMs: { type: integer, format: int64, description: "In an export, for a key with a deadline." }
    KeyPage:
      type: object
      required: [keys, next]
      properties:
        collections:
          description: With `values`, those of the keys that are sorted collections, if any are. Their values are null.
          type: array
          items: { type: string }
        keys: { $ref: "#/components/schemas/Names" }
        values: { type: array, description: "If they were asked for, one for each key." }
        next: { type: [string, "null"] }
        nextLimit: { type: integer, format: int64, description: "A higher `limit` that the next page may have." }
    Lease:
      type: object
      required: [holder, token]
      properties:
        holder: { type: [string, "null"] }
        token: { type: integer, format: int64 }
        expiresAtMs: { type: integer, format: int64, description: "The deadline of its value, if that has one." }
    Deployed:
      type: object
      required: [deployment, workflows]
      properties:
        deployment: { type: integer, format: int64 }
        workflows: { $ref: "#/components/schemas/Names" }
    Deployments:
      type: object
      required: [deployments]
      properties:
        store_incarnation: { type: [string, "null"], description: Changes whenever the store may have gone back. }
        deployments:
          type: array
          items:
            type: object
            required: [id, deployed_unix_ms, digest, has_code, note]
            properties:
              id: { type: integer, format: int64 }
              deployed_unix_ms: { type: integer, format: int64 }
              digest: { type: string, description: The same for deployments of the same code. }
              has_code: { type: boolean, description: Whether it can be rolled back to. }
              note: { $ref: "#/components/schemas/Note" }
    Note:
      type: object
      required: [author, token, message]
      properties:
        author: { type: string, description: Whoever the caller said that it was. }
        token: { type: [string, "null"], description: The name of the token that it showed. }
        message: { type: string }
    TrialStatus:
      type: object
      required:
        [deployment, percent, compare, stop_after, state, began_unix_ms, note, ended_by, loading, workflows, latest_differences]
      properties:
        deployment: { type: integer, format: int64 }
        percent: { type: integer, format: int64 }
        compare: { type: boolean }
        stop_after: { type: integer, format: int64 }
        state: { enum: [open, promoted, stopped, failed], description: It has `failed` if it stopped itself. }
        began_unix_ms: { type: integer, format: int64 }
        note: { $ref: "#/components/schemas/Note" }
        ended_by: { type: [integer, "null"], format: int64, description: The deployment that ended it. }
        loading: { type: array, items: { type: string }, description: The live workers that have yet to load it. }
        workflows: { type: object, additionalProperties: { $ref: "#/components/schemas/TrialCounts" } }
        latest_differences: { type: array, items: { $ref: "#/components/schemas/TrialDifference" } }
    TrialCounts:
      type: object
      required: [old, new, failures, differences, skipped]
      properties:
        old: { $ref: "#/components/schemas/TrialEndings" }
        new: { $ref: "#/components/schemas/TrialEndings" }
        failures: { type: integer, format: int64 }
        differences: { type: integer, format: int64 }
        skipped: { type: integer, format: int64, description: Runs in the share that were left to the current code. }
    TrialEndings:
      type: object
      required: [committed, aborted]
      properties:
        committed: { type: integer, format: int64 }
        aborted: { type: object, additionalProperties: { type: integer, format: int64 }, description: By code. }
    TrialDifference:
      type: object
      required: [unix_ms, id, workflow, items, is_partial]
      properties:
        unix_ms: { type: integer, format: int64 }
        id: { type: [string, "null"] }
        workflow: { type: string }
        is_partial: { type: boolean, description: Whether its numbers are those of one portion of a split value. }
        items:
          type: array
          items:
            type: object
            required: [what, old, new]
            properties:
              what: { type: string, description: "Such as `result`, or `key wallet:17`." }
              old: { type: [string, "null"] }
              new: { type: [string, "null"] }
    Status:
      type: object
      required: [name, tenure, ready, serving, workflows, view, departed, hot_keys]
      properties:
        name: { type: string }
        tenure: { type: [integer, "null"], format: int64 }
        ready: { type: boolean }
        serving: { type: integer, format: int64, description: The deployment that it has loaded. }
        workflows: { $ref: "#/components/schemas/Names" }
        queries: { $ref: "#/components/schemas/Names", description: Those of the workflows that only read. }
        view: { $ref: "#/components/schemas/View" }
        departed:
          $ref: "#/components/schemas/Names"
          description: The last few workers that it saw go within the hour, and not come back.
        hot_keys: { type: array, items: { $ref: "#/components/schemas/HotKey" } }
        store_progress: { type: integer, format: int64, description: Changes while long messages are crossing between it and the store. }
    View:
      type: object
      required:
        [revision, members, tenures_begun, suspects, deployment, cut, is_cut_open, id_window, forget_ids_before_ms]
      properties:
        revision: { type: integer, format: int64 }
        members: { type: array, items: { $ref: "#/components/schemas/Member" } }
        tenures_begun: { type: integer, format: int64 }
        suspects: { type: array, items: { type: integer, format: int64 } }
        deployment: { type: integer, format: int64, description: The one that every worker should serve. }
        trial: { type: object, description: "The open trial's `deployment`, `percent`, `compare` and `stop_after`." }
        cut: { type: integer, format: int64, description: How many backups and exports have begun. }
        is_cut_open: { type: boolean }
        id_window: { $ref: "#/components/schemas/IdWindow" }
        id_date_ms: { type: integer, format: int64 }
        forget_ids_before_ms: { type: integer, format: int64 }
        tokens_revision: { type: integer, format: int64 }
        awaited_clocks: { type: array, items: { type: string }, description: "The hosts whose workers are awaited, while the time rests on one machine's clock." }
        expired_before_ms: { type: integer, format: int64, description: The store may drop idle keys whose deadlines are before this. }
        creation: { type: integer, format: int64, description: Differs each time that the store is created. }
        salt: { type: integer, format: int64, description: Differs in each incarnation of the store. }
        version: { type: integer, format: int64, description: The cluster's version. }
        version_floor: { type: integer, format: int64, description: A worker that lacks this version cannot join. }
        archive: { type: object, description: "Where workers upload their commits, while the archive is on." }
        guard: { type: object, description: Set while a standby may count on this cluster's lease. }
        unarchived: { type: array, items: { type: integer, format: int64 } }
        load: { type: object, description: "The restore into this cluster, if there has been one." }
    Archive:
      type: object
      description: Times are in Unix milliseconds, by the store's clock.
      required: [url, keepMs, earliestMs, latestMs, lagMs, scannedKeys, gaps, waitingFor]
      properties:
        url: { type: [string, "null"], description: Null while it is off. }
        keepMs: { type: [integer, "null"], format: int64 }
        earliestMs: { type: [integer, "null"], format: int64, description: The first cut that can be restored. }
        latestMs: { type: [integer, "null"], format: int64, description: The last. }
        lagMs: { type: [integer, "null"], format: int64 }
        scannedKeys: { type: [integer, "null"], format: int64, description: How far the next base has got. }
        gaps:
          type: array
          items:
            type: object
            required: [fromMs, toMs, reason]
            properties:
              fromMs: { type: integer, format: int64 }
              toMs: { type: [integer, "null"], format: int64 }
              reason: { type: string }
        waitingFor: { type: array, items: { type: string } }
        trouble: { type: string, description: "Why it offers no time: the archive is not at its URL, or another copy of the cluster writes it." }
        isGuarded: { type: boolean, description: "Present if the cluster has a standby, and so serves only under a lease." }
        revision: { type: integer, format: int64, description: How often it has been started or stopped. }
    Standby:
      type: object
      required: [stage, url, latestMs, lagMs, partsLeft, trouble, hasEveryCommit]
      properties:
        stage: { enum: [none, loading, following, promoting, promoted, replaced] }
        url: { type: [string, "null"], description: The archive that it follows. }
        latestMs: { type: [integer, "null"], format: int64, description: The last cut that it has all of. }
        lagMs: { type: [integer, "null"], format: int64 }
        partsLeft: { type: integer, format: int64, description: The pages and cuts that it has yet to load. }
        trouble: { type: [string, "null"], description: Why it is not getting on. }
        isGuarded: { type: boolean, description: Present if the primary serves only under a lease. }
        hasEveryCommit: { type: [boolean, "null"], description: Whether the primary stopped before the promotion. }
    FeedLine:
      type: object
      description: A transaction, a cut or a gap.
      required: [cursor]
      properties:
        cursor: { type: string }
        at: { type: string }
        workflow: { type: string }
        id: { type: string }
        caller: { type: string }
        deployment: { type: integer, format: int64 }
        changes:
          type: array
          items:
            type: object
            required: [key]
            properties:
              key: { type: string }
              sortKey: { type: array }
              value: {}
              expiresAtMs: { type: integer, format: int64 }
              deleted: { const: true }
              add: { type: integer, format: int64 }
        resolved: { type: string }
        wholeUntil: { type: string }
        gap: { $ref: "#/components/schemas/FeedGap" }
    FeedGap:
      type: object
      required: [from, to, reason]
      properties:
        from: { type: string }
        to: { type: string }
        reason: { type: string }
    HistoryPage:
      type: object
      required: [lines, next]
      properties:
        lines: { type: array, items: { $ref: "#/components/schemas/HistoryLine" } }
        next: { type: [string, "null"], description: Give it as `after` for the next page. }
    HistoryLine:
      type: object
      description: A transaction that changed the key, a run that read it and aborted, or a gap.
      required: [cursor, changes]
      properties:
        cursor: { type: string }
        at: { type: string }
        workflow: { type: string }
        id: { type: string }
        deployment: { type: integer, format: int64 }
        caller: { type: string }
        aborted: { type: string, description: The code that it aborted with. }
        changes:
          type: array
          items:
            type: object
            description: It lacks `before` if the archive cannot tell. A counter's then lacks `after`.
            properties:
              sortKey: { type: array }
              add: { type: integer, format: int64 }
              before: { $ref: "#/components/schemas/Held" }
              after: { $ref: "#/components/schemas/Held" }
        gap: { $ref: "#/components/schemas/FeedGap" }
    Held:
      type: object
      description: What a key or an entry held. It has no `value` if that was nothing.
      properties:
        value: {}
        expiresAtMs: { type: integer, format: int64 }
    PastValue:
      type: object
      required: [at, held]
      properties:
        at: { type: string }
        held: { $ref: "#/components/schemas/Held" }
    Program:
      type: [object, "null"]
      description: What a node runs, and the cluster versions that it speaks. Null if it did not answer.
      required: [release, versions]
      properties:
        release: { type: string }
        versions:
          type: object
          required: [oldest, newest]
          properties:
            oldest: { type: integer, format: int64 }
            newest: { type: integer, format: int64 }
    Upgrade:
      type: object
      required: [version, target, can_be_undone, nodes, obstacles]
      properties:
        version: { type: integer, format: int64, description: The cluster's. }
        target: { type: integer, format: int64, description: The newest that any node speaks. }
        can_be_undone: { type: boolean, description: Whether the previous release can be put back. }
        nodes:
          type: array
          items:
            type: object
            required: [name, program]
            properties:
              name: { type: string }
              program: { $ref: "#/components/schemas/Program" }
        obstacles: { type: array, items: { type: string }, description: For people. }
    IdWindow:
      type: object
      required: [length_ms, horizon_ms]
      properties:
        length_ms: { type: [integer, "null"], format: int64, description: With null the horizon stands still. }
        horizon_ms: { type: integer, format: int64, description: No request first sent before this runs. }
    Member:
      type: object
      required: [tenure, profile, verdict, serving]
      properties:
        tenure: { type: integer, format: int64 }
        profile:
          type: object
          required: [name, url, peer_address, lease_timeout_ms]
          properties:
            name: { type: string }
            url: { type: string }
            peer_address: { type: string }
            lease_timeout_ms: { type: integer, format: int64 }
            program: { $ref: "#/components/schemas/Program" }
        verdict: { $ref: "#/components/schemas/Verdict" }
        serving: { type: integer, format: int64 }
    Verdict:
      description: Why a worker was given up on, or null while it is live.
      enum: [null, Expired, Gone, Unreachable, Stalled, Replaced, Resigned, Awaited, Superseded]
    HotKey:
      type: object
      required: [key, uses_per_second, workers, held_ms, reason]
      properties:
        key: { type: string }
        holder: { type: string, description: Only in an overview. }
        uses_per_second: { type: number }
        workers: { type: number }
        held_ms: { type: integer, format: int64 }
        reason: { type: string }
    Overview:
      type: object
      required:
        [gathered_by, gathered_unix_ms, deployment, traffic, workers, stores, hot_keys, workflows, latest_aborts, failures, backlog, is_data_withheld]
      properties:
        gathered_by: { type: string }
        gathered_unix_ms: { type: integer, format: int64 }
        version: { type: integer, format: int64, description: The cluster's. }
        deployment: { type: integer, format: int64 }
        traffic: { $ref: "#/components/schemas/Traffic" }
        workers: { type: array, items: { $ref: "#/components/schemas/WorkerHealth" } }
        departed: { type: array, items: { type: string }, description: Workers that went within the hour and are not back. }
        stores: { type: array, items: { $ref: "#/components/schemas/StoreHealth" } }
        hot_keys: { type: array, items: { $ref: "#/components/schemas/HotKey" } }
        workflows: { type: array, items: { $ref: "#/components/schemas/WorkflowCounts" } }
        traces: { type: array, items: { $ref: "#/components/schemas/TraceStats" } }
        latest_aborts: { type: array, items: { $ref: "#/components/schemas/LatestAbort" } }
        failures: { type: array, items: { $ref: "#/components/schemas/Failure" } }
        backlog:
          type: [object, "null"]
          description: About how many events and timers wait. Null if the worker that counts them did not answer.
          required: [topics, timers]
          properties:
            topics: { type: object, additionalProperties: { type: integer, format: int64 } }
            timers: { type: integer, format: int64 }
            oldest_event_ms: { type: object, additionalProperties: { type: integer, format: int64 } }
        is_data_withheld:
          type: boolean
          description: Whether `hot_keys`, `latest_aborts` and `failures` are empty for want of the `read` scope.
    Event:
      type: object
      required: [id, attempt, value]
      properties:
        id: { type: string }
        attempt: { type: integer, format: int64, description: How often it has been delivered. }
        emittedAtMs: { type: integer, format: int64 }
        traceparent: { type: string }
        value: {}
    Traffic:
      type: object
      required: [per_second, wait_p50_ms, wait_p99_ms]
      properties:
        per_second:
          type: object
          description: Answers by status, and counters by their names in the metrics. Zeros are left out. A query's result counts as `read`.
          additionalProperties: { type: number }
        wait_p50_ms: { type: [number, "null"] }
        wait_p99_ms: { type: [number, "null"] }
    WorkerHealth:
      type: object
      required: [name, url, tenure, verdict, vitals]
      properties:
        name: { type: string }
        url: { type: string }
        tenure: { type: [integer, "null"], format: int64 }
        verdict: { $ref: "#/components/schemas/Verdict" }
        program: { $ref: "#/components/schemas/Program" }
        vitals:
          type: [object, "null"]
          description: Null if it did not answer. Its figures are then missing from all the rest.
          properties:
            reason_not_ready: { type: [string, "null"] }
            lease_age_ms: { type: integer, format: int64, description: "With a standby, how long ago it last read the archive." }
            serving: { type: integer, format: int64 }
            answers_per_second: { type: number }
            wait_p99_ms: { type: [number, "null"] }
            runs_per_second: { type: number }
            cpu_cores: { type: number }
            resident_bytes: { type: integer, format: int64 }
            cached_keys: { type: integer, format: int64 }
            journal_bytes: { type: integer, format: int64 }
            broken_links:
              type: array
              items: { type: string }
              description: The workers that it reaches only through a third, by name.
            stuck_timer: { type: string, description: Why the deployed code cannot run a due timer. }
    StoreHealth:
      type: object
      required: [name, address, is_ready, state, is_awaited, advice]
      properties:
        name: { type: string }
        address: { type: string }
        is_ready: { type: boolean }
        state: { type: [string, "null"], description: For people. Null if it did not answer. }
        is_awaited: { type: boolean }
        lacks_majority: { type: boolean, description: Whether it is in a group of which no majority is running and answers. }
        is_filling: { type: boolean, description: "Whether under a quarter of its disk is free, or all will be used within four hours." }
        is_sound: { type: boolean, description: Whether it is ready but for any groups that it is still copying. }
        healing:
          type: [object, "null"]
          description: What the store is doing by itself. Only the node that decides that has it.
          required: [activity, note]
          properties:
            activity: { enum: [idle, "off", paused, waiting, healing, balancing, splitting, stuck] }
            note: { type: string, description: For people. }
        program: { $ref: "#/components/schemas/Program" }
        advice: { type: array, items: { type: string } }
    WorkflowCounts:
      type: object
      description: Totals run from each worker's start.
      required: [name, committed, aborted, replayed, undecided, committed_per_second, aborted_per_second]
      properties:
        name: { type: string }
        committed: { type: integer, format: int64 }
        aborted: { type: object, description: By code., additionalProperties: { type: integer, format: int64 } }
        replayed: { type: integer, format: int64 }
        undecided: { type: integer, format: int64 }
        committed_per_second: { type: number }
        aborted_per_second: { type: number }
    TraceStats:
      type: object
      description: How a workflow's runs were made, since each worker loaded the deployment.
      required: [workflow, traced, checked, interpreted, differences, paths, obstacle]
      properties:
        workflow: { type: string }
        traced: { type: integer, format: int64 }
        checked: { type: integer, format: int64, description: "Made by the interpreter, and a trace agreed." }
        interpreted: { type: integer, format: int64 }
        differences: { type: integer, format: int64, description: One turns its traces off at that worker. }
        paths: { type: integer, format: int64 }
        obstacle: { type: [string, "null"], description: What last kept a path from being learned. }
    Failure:
      type: object
      required: [unix_ms, id, workflow, deployment, code, message, stack, traceparent, arguments]
      properties:
        unix_ms: { type: integer, format: int64 }
        id: { type: [string, "null"] }
        workflow: { type: string }
        deployment: { type: integer, format: int64 }
        code: { enum: [exception, limit_exceeded, invalid_arguments, too_large], description: Only a trial has the last two. }
        trial: { type: boolean, description: "It was a trial's code that failed, and the current code ran instead." }
        message: { type: string }
        stack: { type: array, items: { type: string }, description: Innermost first. }
        traceparent: { type: [string, "null"] }
        arguments:
          type: [string, "null"]
          description: JSON text. Only a dead letter has it, and only if it fits in an event.
    LatestAbort:
      type: object
      required: [workflow, code, message, unix_ms]
      properties:
        workflow: { type: string }
        code: { type: string }
        message: { type: string }
        unix_ms: { type: integer, format: int64 }
