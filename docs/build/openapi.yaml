openapi: 3.0.3
info:
  title: Murmur search
  version: "1"
  description: The local HTTP API of one peer. api.md explains what its answers promise.
  license: {name: MIT}
servers:
  - url: http://127.0.0.1:7708
security:
  - token: []

paths:
  /v1/status:
    get:
      operationId: status
      summary: The peer's account of itself
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/identities:
    get:
      operationId: listIdentities
      summary: List the identities on this peer
      responses:
        "200":
          description: The identities
          content:
            application/json:
              schema:
                type: object
                required: [identities]
                properties:
                  identities: {type: array, items: {$ref: "#/components/schemas/Identity"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createIdentity
      summary: Make an identity, or import one from its secret
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              additionalProperties: false
              properties:
                name: {type: string}
                secret: {type: string}
      responses:
        "201": {description: The identity, content: {application/json: {schema: {$ref: "#/components/schemas/Identity"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/identities/{name}:
    delete:
      operationId: removeIdentity
      summary: Take an identity's secret off this peer. 409 while it has pending writes.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Removed
          content:
            application/json:
              schema: {type: object, required: [state], properties: {state: {type: string, enum: [deleted]}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/identities/{name}/secret:
    get:
      operationId: exportIdentity
      summary: The secret with which another device can import an identity
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The secret
          content:
            application/json:
              schema: {type: object, required: [secret], properties: {secret: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/posts:
    post:
      operationId: publish
      summary: Publish a post
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Draft"}
      responses:
        "201": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        "202": {description: Still pending after 2 s, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}

  /v1/posts/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    get:
      operationId: receipt
      summary: The current receipt of a post made on this peer
      responses:
        "200": {description: The receipt, content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: editPost
      summary: Give a saved post a new text, from any of its author's devices. A repeat is a later edit, and counts against the rate.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [text]
              additionalProperties: false
              properties:
                text: {type: string}
                as: {type: string, default: default}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePost
      summary: Delete a post, from any of its author's devices. Safe to repeat.
      parameters:
        - {name: as, in: query, schema: {type: string, default: default}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/posts/{id}/content:
    get:
      operationId: fetchPost
      summary: Anyone's post, by its id
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: One post or none, content: {application/json: {schema: {$ref: "#/components/schemas/PostAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/purges:
    post:
      operationId: deletePosts
      summary: Delete all of an identity's posts, or those of one import
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                all: {type: boolean}
                import: {type: string, description: At most 128 bytes of UTF-8.}
                until: {type: string, format: date-time, description: Spares the posts dated then or later. The default is now.}
                leave: {type: boolean, description: "With all. Refuses the identity's new writes until that is removed, or the purge is cancelled."}
                as: {type: string, default: default}
      responses:
        "200": {description: All are deleted, content: {application/json: {schema: {$ref: "#/components/schemas/PurgeReceipt"}}}}
        "202": {description: It goes on, content: {application/json: {schema: {$ref: "#/components/schemas/PurgeReceipt"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/purges/plan:
    post:
      operationId: planPurge
      summary: List what a purge with a key of your own may spare, so that you can delete it one by one. It changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              additionalProperties: false
              properties:
                key: {$ref: "#/components/schemas/Key"}
      responses:
        "200":
          description: The ids of the key's newest records, and of its pending ones
          content:
            application/json:
              schema:
                type: object
                required: [posts, lists, whole]
                properties:
                  posts: {type: array, items: {type: string}}
                  lists: {type: array, items: {type: string}, description: The records of follows and mutes.}
                  whole: {type: boolean, description: The key has no other records.}
        default: {$ref: "#/components/responses/Error"}

  /v1/imports:
    get:
      operationId: listImports
      summary: The imports made on this peer that still have posts
      responses:
        "200":
          description: The imports
          content:
            application/json:
              schema:
                type: object
                required: [imports]
                properties:
                  imports:
                    type: array
                    items:
                      type: object
                      required: [name, as, key, posts]
                      properties:
                        name: {type: string}
                        as: {type: string}
                        key: {$ref: "#/components/schemas/Key"}
                        posts: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Error"}

  /v1/search:
    get:
      operationId: search
      summary: One page of matching posts, newest first
      parameters:
        - {name: patient, in: query, description: Lets the search take over 2 s on a slow link., schema: {type: boolean, default: false}}
        - {name: profiles, in: query, description: Adds the profiles of the authors., schema: {type: boolean, default: false}}
        - {name: suggest, in: query, description: Makes an empty answer wait for suggestions., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/loose"
        - $ref: "#/components/parameters/language"
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200": {description: The page, content: {application/json: {schema: {$ref: "#/components/schemas/PostAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/labels:
    post:
      operationId: labels
      summary: Find the labels that follow from a draft's parent and @names. It publishes nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}
      responses:
        "200":
          description: The draft's labels and those that were found, and the reply:ID and @names for which some may be lacking
          content:
            application/json:
              schema:
                type: object
                required: [labels, unresolved]
                properties:
                  labels: {type: array, items: {type: string}}
                  unresolved: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/suggestions:
    get:
      operationId: suggestions
      summary: Near queries that have results, best first
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
      responses:
        "200":
          description: The queries
          content:
            application/json:
              schema:
                type: object
                required: [suggestions]
                properties:
                  suggestions: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/completions:
    get:
      operationId: completions
      summary: What is being typed, with its last word, hashtag or name completed, best first
      parameters:
        - {name: q, in: query, description: What has been typed so far. It need not be a whole query., schema: {type: string}}
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
        - {name: patient, in: query, description: Waits up to 2 s for the network instead of 30 ms., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The completed texts
          content:
            application/json:
              schema:
                type: object
                required: [completions]
                properties:
                  completions: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/trending:
    get:
      operationId: trending
      summary: The hashtags that are busy now, the busiest first
      parameters:
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {description: The hashtags, content: {application/json: {schema: {$ref: "#/components/schemas/TrendAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/search/live:
    get:
      operationId: follow
      summary: The newest matches, oldest first, and then what happens to those and to newer ones
      parameters:
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
        - $ref: "#/components/parameters/loose"
        - $ref: "#/components/parameters/language"
        - {name: resume, in: query, description: "The last `since` of a stream to carry on.", schema: {type: string, format: date-time}}
      responses:
        "200":
          description: >-
            Server-sent events. The data of a `post` event is a Post, and that of an `error` event an Error. That of `deleted` has
            an `id` and perhaps `edited`, and that of `edited` a `post`. That of `skipped` has `since`, `until` and perhaps `only_late`, and that of `current` has `since`. A missing `since` is no bound.
          content: {text/event-stream: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/profile:
    delete:
      operationId: removeProfile
      summary: Remove an identity's profile
      parameters:
        - {name: as, in: query, schema: {type: string, default: default}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setProfile
      summary: Replace an identity's profile
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [username]
              additionalProperties: false
              properties:
                username: {type: string}
                display_name: {type: string, maxLength: 64}
                bio: {type: string, maxLength: 300}
                payload: {$ref: "#/components/schemas/Payload"}
                as: {type: string, default: default}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeProfile
      summary: Change some fields of an identity's newest profile, even one that is pending
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProfileChange"}}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}

  /v1/pending:
    get:
      operationId: listPending
      summary: The writes that are not yet saved, oldest first
      responses:
        "200":
          description: The writes
          content:
            application/json:
              schema:
                type: object
                required: [pending]
                properties:
                  pending: {type: array, items: {$ref: "#/components/schemas/PendingWrite"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/pending/{id}:
    delete:
      operationId: cancel
      summary: Give up a pending write
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Cancelled, or recalled for a delete that the network still makes if its post comes
          content: {application/json: {schema: {type: object, required: [state], properties: {state: {type: string, enum: [cancelled, recalled]}}}}}
        "202": {description: "The post had partly gone out, and its delete is pending", content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/pending/{id}/confirm:
    post:
      operationId: confirm
      summary: Let a held write go on
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        "202": {description: It goes on, content: {application/json: {schema: {$ref: "#/components/schemas/Deletion"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/writes/prepare:
    post:
      operationId: prepare
      summary: The bytes to sign for a write with a key that the caller holds. It changes nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Has exactly one of post, edit, delete, profile and purge.
              required: [key]
              additionalProperties: false
              properties:
                key: {$ref: "#/components/schemas/Key"}
                post: {$ref: "#/components/schemas/Draft"}
                edit:
                  type: object
                  required: [id, text]
                  properties:
                    id: {$ref: "#/components/schemas/PostID"}
                    text: {type: string}
                delete: {$ref: "#/components/schemas/PostID"}
                profile: {$ref: "#/components/schemas/ProfileChange"}
                purge:
                  type: object
                  description: Has the network delete the key's posts, and stops those that are pending on any device.
                  required: [all]
                  properties:
                    all: {type: boolean}
                    until: {type: string, format: date-time}
      responses:
        "200": {description: What to sign, content: {application/json: {schema: {$ref: "#/components/schemas/Prepared"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/writes:
    post:
      operationId: submit
      summary: Make a prepared write, with its signatures. Safe to repeat.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Prepared"}}}
      responses:
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}

  /v1/profiles/{key}:
    get:
      operationId: profile
      summary: The newest profile of a key
      parameters:
        - $ref: "#/components/parameters/key"
      responses:
        "200": {description: One profile or none, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/people:
    get:
      operationId: people
      summary: One page of the profiles whose username, or a word of whose names, starts with q; exact usernames first
      parameters:
        - $ref: "#/components/parameters/me"
        - $ref: "#/components/parameters/unmuted"
        - $ref: "#/components/parameters/q"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200": {description: The page, content: {application/json: {schema: {$ref: "#/components/schemas/ProfileAnswer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/peers:
    get:
      operationId: listPeers
      summary: List the members that this peer knows, and those that it misses
      description: A peer that stores no shards gives the list of one that does.
      responses:
        "200":
          description: The members, in the order of the ring
          content:
            application/json:
              schema:
                type: object
                required: [peers]
                properties: {peers: {type: array, items: {$ref: "#/components/schemas/Member"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/peers/retire:
    post:
      operationId: retire
      summary: Give the operator's word that some members are gone for good
      description: >-
        It takes effect once most of the storing peers that are left have been told. Nobody is retired
        if one is unknown (404), or if one still answers or this peer stores no shards (409).
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Retirement"}}}}
      responses:
        "202": {description: The word is on disk, content: {application/json: {schema: {$ref: "#/components/schemas/Retirement"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/peers/accept-loss:
    post:
      operationId: acceptLoss
      summary: Accept that posts may have been lost with the members that are missing now
      description: >-
        It takes effect in a range once most of its replicas have been told. Answers then name the loss,
        and are no longer partial for it. A peer that stores no shards refuses (409).
      responses:
        "202": {description: The peer has taken the word, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/export:
    get:
      operationId: export
      summary: Get all of an identity's saved posts, newest first, and then the records of its follows
      description: If the network fails it halfway, the connection is broken, so that the reply cannot pass for whole.
      parameters:
        - {name: as, in: query, description: "A local identity, or any key", schema: {type: string}}
      responses:
        "200":
          description: 'One Post a line, with `"format": "murmur"`'
          content: {application/jsonl: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/invitations:
    post:
      operationId: invite
      summary: Make an invitation to this network
      description: It holds the network's id, for a closed one a ticket that expires, and the addresses given or those of running members.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: {addresses: {type: array, maxItems: 5, items: {type: string, example: "home.example:7707"}}}
      responses:
        "200":
          description: The invitation, for `murmur node --join`
          content:
            application/json:
              schema:
                type: object
                required: [invitation, addresses, closed]
                properties:
                  invitation: {type: string, pattern: "^murmurinvite[a-z2-7]+$"}
                  addresses: {type: array, items: {type: string}}
                  closed: {type: boolean}
        default: {$ref: "#/components/responses/Error"}

  /v1/published-mutes:
    parameters:
      - $ref: "#/components/parameters/me"
    put:
      operationId: publishMutes
      summary: Put the keys that an identity has muted on its public list, and take off those that it has unmuted
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: withdrawMutes
      summary: Delete an identity's public list
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}

  /v1/follows:
    parameters:
      - $ref: "#/components/parameters/me"
    get:
      operationId: listFollows
      summary: List whom an identity, or any key, follows
      responses:
        "200":
          description: The keys
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
                  gap_until: {type: string, format: date-time, description: "The network may have lost follows or unfollows from before then."}
                  gap: {type: string, enum: [lost, accepted], description: "Whether operators have accepted that."}
        default: {$ref: "#/components/responses/Error"}

  /v1/follows/{key}:
    parameters:
      - $ref: "#/components/parameters/key"
      - $ref: "#/components/parameters/me"
    put:
      operationId: followKey
      summary: Follow a key, in public
      responses: &followReceipts
        "200": {description: Saved, content: {application/json: {schema: {$ref: "#/components/schemas/FollowReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/FollowReceipt"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unfollowKey
      summary: Stop following a key
      responses: *followReceipts

  /v1/follow-changes:
    post:
      operationId: beginFollowChange
      summary: Begin to follow or unfollow with a key of your own. /v1/mute-list-changes/{id} gives the writes to sign.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key, followed]
              additionalProperties: false
              properties:
                key: {$ref: "#/components/schemas/Key"}
                followed: {type: boolean}
                as: {type: string}
      responses:
        "201":
          description: The change, of which nothing is published yet
          content:
            application/json:
              schema: {type: object, required: [id, key], properties: {id: {type: string}, key: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/mute-list-changes:
    post:
      operationId: beginMuteListChange
      summary: Fix the keys of a change of an identity's public list, and stop its earlier change
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [public]
              additionalProperties: false
              properties:
                public: {type: boolean, description: False withdraws the list.}
                as: {type: string}
      responses:
        "201":
          description: The change, of which nothing is published yet
          content:
            application/json:
              schema:
                type: object
                required: [id, key, public]
                properties:
                  id: {type: string}
                  key: {type: string}
                  public: {type: boolean}
                  muted: {type: array, items: {type: string}, description: The keys that go on the list}
                  unmuted: {type: array, items: {type: string}, description: The keys that come off}
        default: {$ref: "#/components/responses/Error"}

  /v1/mute-list-changes/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      operationId: makeMuteListChange
      summary: Carry out a change, or go on with it after a 429. 409 once it has been stopped.
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "202": {description: Pending, content: {application/json: {schema: {$ref: "#/components/schemas/MuteListReceipt"}}}}
        "429": {$ref: "#/components/responses/RateLimited"}
        default: {$ref: "#/components/responses/Error"}

  /v1/followed-mutes/{key}:
    parameters:
      - $ref: "#/components/parameters/key"
      - $ref: "#/components/parameters/me"
    put:
      operationId: followMutes
      summary: Hide those on the list that a key has published
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MuteList"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unfollowMutes
      summary: Stop following a list
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/MuteList"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/muted:
    parameters:
      - $ref: "#/components/parameters/me"
    get:
      operationId: listMuted
      summary: List the keys that an identity has muted, and the lists that it follows
      responses:
        "200":
          description: The keys
          content:
            application/json:
              schema:
                type: object
                required: [keys, follows]
                properties:
                  keys: {$ref: "#/components/schemas/Keys"}
                  follows: {type: array, items: {$ref: "#/components/schemas/MuteList"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/muted/{key}:
    parameters:
      - $ref: "#/components/parameters/me"
      - $ref: "#/components/parameters/key"
    put:
      operationId: mute
      summary: Hide a key's posts and profile in an identity's searches
      responses:
        "200": {description: Muted, content: {application/json: {schema: {$ref: "#/components/schemas/Mute"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: unmute
      summary: Show a key again
      responses:
        "200": {description: Not muted, content: {application/json: {schema: {$ref: "#/components/schemas/Mute"}}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: metrics
      summary: Metrics for Prometheus
      responses:
        "200": {description: Prometheus's text format, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/network:
    get:
      operationId: viewNetwork
      summary: Every peer of a local network. Only under `murmur up`.
      responses:
        "200":
          description: The peers, and the event if one is under way
          content:
            application/json:
              schema:
                type: object
                required: [peers, event]
                properties:
                  peers: {type: array, items: {$ref: "#/components/schemas/LocalPeer"}}
                  event: {nullable: true, allOf: [{$ref: "#/components/schemas/Event"}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/network/peers/{index}/{action}:
    post:
      operationId: controlPeer
      summary: Kill, pause, resume or restart a peer. Only under `murmur up`.
      parameters:
        - {name: index, in: path, required: true, schema: {type: integer, minimum: 0}}
        - {name: action, in: path, required: true, schema: {type: string, enum: [kill, pause, resume, restart]}}
      responses:
        "200": {description: The peer afterwards, content: {application/json: {schema: {$ref: "#/components/schemas/LocalPeer"}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/network/event:
    post:
      operationId: startEvent
      summary: Start a breaking event, unless one is under way. Only under `murmur up`.
      responses:
        "200": {description: The event, content: {application/json: {schema: {$ref: "#/components/schemas/Event"}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "The content of api-token in the peer's folder, which is new at each start. For /metrics, that of metrics-token also does."}

  parameters:
    loose: {name: loose, in: query, description: "Also finds the words' other forms.", schema: {type: boolean, default: false}}
    language: {name: language, in: query, description: "The language of a loose query, as a tag such as pt-BR.", schema: {type: string}}
    q: {name: q, in: query, required: true, schema: {type: string}}
    me: {name: as, in: query, description: "Whose mutes are meant, and whom `from:me` and `to:me` stand for: a local identity, or a key.", schema: {type: string, default: default}}
    unmuted: {name: unmuted, in: query, description: Leaves nobody out for being muted., schema: {type: boolean, default: false}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
    cursor: {name: cursor, in: query, description: The `next` of the page before., schema: {type: string}}
    key: {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}

  responses:
    Error:
      description: A 4xx or 5xx
      headers:
        Retry-After: {description: "Seconds, with a 503 from a busy peer", schema: {type: integer, minimum: 1}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    RateLimited:
      description: Over the identity's rate. What was refused never appears.
      headers:
        Retry-After: {required: true, description: Seconds, schema: {type: integer, minimum: 1}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Key: {type: string, pattern: "^[0-9a-f]{64}$", description: An Ed25519 public key. It names an author or a peer.}
    Keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
    PostID: {type: string, pattern: "^[A-Za-z0-9_-]+$"}
    Version: {type: integer, format: int64, minimum: 0, maximum: 9007199254740991}
    Count: {type: integer, format: int64, minimum: 0}

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [invalid, unauthorized, forbidden, not_found, method_not_allowed, exists, conflict, too_large,
                rate_limited, internal, unavailable, disk_full]
            message: {type: string}
            retry_after: {type: integer, description: "Seconds. With rate_limited, and with unavailable from a busy peer."}
            overtaken: {type: boolean, description: "With conflict, if an app's profile is to be prepared again."}

    Identity:
      type: object
      required: [name, key]
      properties:
        name: {type: string}
        key: {$ref: "#/components/schemas/Key"}

    Payload: {type: string, format: byte, description: "Up to 512 bytes of the app's own, signed and not searched."}

    Labels:
      type: array
      maxItems: 16
      description: "Each is reply:ID, root:ID, quote:ID, to:KEY, lang:TAG or has:WORD. They are signed, and a query names one as it is written."
      items: {type: string}

    Draft:
      type: object
      additionalProperties: false
      properties:
        text: {type: string, maxLength: 500, description: May be empty only if there are labels.}
        labels: {$ref: "#/components/schemas/Labels"}
        as: {type: string, default: default}
        time: {type: string, format: date-time, description: May lie in the past. Now by default.}
        payload: {$ref: "#/components/schemas/Payload"}
        request_id: {type: string, maxLength: 128, description: At most 128 bytes of UTF-8. A repeat with the same one makes no second post.}
        import: {type: string, maxLength: 128, description: At most 128 bytes of UTF-8. Names a batch that can be deleted as one. Only this peer knows it.}
        replaces: {type: array, items: {type: string}, description: "The ids of older versions, whose imports this post of an import joins."}
        exported_as: {type: string, description: "A local identity's post's id in an export, which it so keeps where the network has lost all of it."}
        again: {type: string, description: "The id of a local identity's post, which is sent to its words again as the network has it. Takes no other field but as."}
        edit_of:
          type: object
          description: Makes this an exported edit, which so keeps its post's id. Counts only for a local identity. Under another key or time, the id follows from that one.
          required: [id, time]
          properties:
            id: {$ref: "#/components/schemas/PostID"}
            time: {type: string, format: date-time, description: The export's edited.}
        unless_deleted: {type: boolean, description: Publish nothing if the author has deleted a post of this very time.}
        unless_deletes: {type: integer, minimum: 0, description: Publish nothing if the author has deleted at least this many posts of this very time.}
        minutes_match: {type: boolean, description: A time in whole minutes counts as that of any delete within its minute.}
        unless_deleted_as:
          type: array
          maxItems: 8
          description: Publishes nothing if the author has deleted one of these posts, which have no payload.
          items:
            type: object
            required: [text, time]
            properties:
              text: {type: string}
              time: {type: string, format: date-time}

    ProfileChange:
      type: object
      additionalProperties: false
      properties:
        username: {type: string}
        display_name: {type: string, maxLength: 64}
        bio: {type: string, maxLength: 300}
        payload: {$ref: "#/components/schemas/Payload"}
        as: {type: string, default: default}
        remove: {type: boolean, description: Removes the profile. No field may be set with it.}

    PendingWrite:
      type: object
      required: [id, kind, key, as, since, waiting, cancellable]
      properties:
        id: {type: string, description: "What cancels it. For a post or a delete, the post's id, with .again for a post whose delete was cancelled."}
        kind: {type: string, enum: [post, edit, delete, profile, purge]}
        post: {type: string, description: The id of the post that an edit is for.}
        key: {$ref: "#/components/schemas/Key"}
        as: {type: string, description: Empty if an app holds the key.}
        since: {type: string, format: date-time}
        waiting: {type: string, enum: [network, rate, post, confirmation, leaving]}
        held: {$ref: "#/components/schemas/Hold"}
        cancellable: {type: boolean}
        text: {type: string, description: The post's. A delete has it if this peer knows it.}
        labels: {$ref: "#/components/schemas/Labels"}
        time: {type: string, format: date-time, description: "The post's, or a purge's until."}
        payload: {$ref: "#/components/schemas/Payload"}
        profile: {$ref: "#/components/schemas/ProfileChange"}
        sets:
          type: array
          description: The fields of profile that the change sets.
          items: {type: string, enum: [username, display_name, bio, payload]}
        import: {type: string}
        deleted: {$ref: "#/components/schemas/Count"}

    Hold:
      type: string
      enum: [copy, purge, flag, clock, lost, version, offline, profile]
      description: Why the peer leaves a write for the member to confirm or cancel.

    Prepared:
      type: object
      required: [messages]
      additionalProperties: false
      properties:
        messages: {type: array, items: {type: string, format: byte}}
        signatures: {type: array, items: {type: string, format: byte}, description: "The caller adds an Ed25519 signature of each message, in order."}
        request_id: {type: string}
        base: {type: integer, minimum: 0, description: The version whose other fields a profile keeps. The write gets a 409 if that is no longer the newest.}
        purge:
          type: object
          description: The key's last purge that covers a dated post. It shows that another peer's offer with a lower epoch has lost.
          required: [signed, signature]
          properties:
            signed: {type: string, format: byte}
            signature: {type: string, format: byte}
        mute_list_change: {type: string, description: "The id of a change of a list of mutes, which the app adds to each of that change's writes. The write gets a 409 if that has been stopped."}

    Outcome:
      type: object
      required: [state]
      properties:
        state: {type: string, enum: [pending, saved, deleted]}
        post: {$ref: "#/components/schemas/Receipt"}
        profile: {$ref: "#/components/schemas/ProfileReceipt"}
        until: {type: string, format: date-time, description: A purge's.}

    Receipt:
      type: object
      required: [id, time, state, shards]
      properties:
        id: {$ref: "#/components/schemas/PostID"}
        time: {type: string, format: date-time}
        state: {type: string, enum: [pending, saved, refused, deleted]}
        held: {$ref: "#/components/schemas/Hold"}
        obstacles:
          type: array
          description: What a pending post waits for. It is for diagnosis, and later releases may have other values.
          items:
            type: object
            required: [at, cause]
            properties:
              at: {type: string, description: "gate, author, card, home or child"}
              term: {type: string}
              cause: {type: string, description: "turn, contacts, upload, silence, leases or disagreement"}
        shards:
          type: array
          items:
            type: object
            required: [term, replicas, acked]
            properties:
              term: {type: string}
              replicas: {$ref: "#/components/schemas/Keys"}
              acked: {$ref: "#/components/schemas/Keys"}

    Deletion:
      type: object
      required: [state]
      properties:
        state: {type: string, enum: [pending, saved]}

    PurgeReceipt:
      type: object
      required: [state, deleted, until]
      properties:
        state: {type: string, enum: [saved, pending]}
        deleted: {$ref: "#/components/schemas/Count"}
        spared: {type: integer, minimum: 1, description: "Posts of the import that stay, because another import has them too."}
        question: {type: string, description: "The id of the pending write, once that waits to be confirmed or cancelled."}
        until: {type: string, format: date-time}

    ProfileReceipt:
      type: object
      required: [key, version, state]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Version"}
        state: {type: string, enum: [pending, saved]}

    MuteList:
      type: object
      required: [key, keys]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        keys: {$ref: "#/components/schemas/Keys"}

    MuteListReceipt:
      type: object
      required: [key, listed, state]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        listed: {$ref: "#/components/schemas/Count"}
        state: {type: string, enum: [saved, pending]}
        writes:
          type: array
          description: For an app that holds the key. It prepares, signs and submits each with mute_list_change, and then asks again.
          items:
            type: object
            required: [key]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              post: {$ref: "#/components/schemas/Draft"}
              delete: {$ref: "#/components/schemas/PostID"}

    Mute:
      type: object
      required: [key, muted]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        muted: {type: boolean}

    FollowReceipt:
      type: object
      required: [key, followed, state]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        followed: {type: boolean}
        state: {type: string, enum: [saved, pending]}

    Post:
      type: object
      required: [id, author, time, text, signed, signature]
      properties:
        id: {$ref: "#/components/schemas/PostID"}
        author: {$ref: "#/components/schemas/Key"}
        time: {type: string, format: date-time}
        edited: {type: string, format: date-time, description: "When it got this text, if that is not its first."}
        text: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        hashtags:
          type: array
          description: Where the text's hashtags are, if it has any, in code points. `end` is the first after the tag.
          items:
            type: object
            required: [start, end]
            properties:
              start: {type: integer}
              end: {type: integer}
        signed: {type: string, format: byte, description: Holds the text verbatim as UTF-8.}
        signature: {type: string, format: byte, description: The author's Ed25519 signature of `signed`.}
        payload: {$ref: "#/components/schemas/Payload"}

    Profile:
      type: object
      required: [key, username, display_name, bio, version, signed, signature]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        username: {type: string}
        display_name: {type: string}
        bio: {type: string}
        version: {$ref: "#/components/schemas/Version"}
        signed: {type: string, format: byte, description: Holds the username verbatim as UTF-8.}
        signature: {type: string, format: byte, description: The key's Ed25519 signature of `signed`.}
        payload: {$ref: "#/components/schemas/Payload"}
        followed: {type: boolean, description: "In a search for people: the identity follows this key. Not signed."}
        followed_by: {type: integer, description: "Among namesakes: how many of the identity's follows follow this key. Not signed."}
        merged:
          type: array
          description: Other versions that fields are from, if edits have crossed.
          items:
            type: object
            required: [signed, signature]
            properties:
              signed: {type: string, format: byte}
              signature: {type: string, format: byte}

    Answer:
      type: object
      required: [partial, next, took_ms, shards]
      properties:
        partial: {type: boolean, description: "The page may lack a result: a shard is missing or has lost posts, or time ran out."}
        lost: {type: boolean, description: "It is partial only for a shard's lost posts, so asking again will not help."}
        next: {type: string, nullable: true, description: "The cursor of the next page. An empty partial page can have one: stop or wait there."}
        took_ms: {type: number}
        shards:
          type: array
          items:
            type: object
            required: [term, state, responders, covered]
            properties:
              term: {type: string}
              state: {type: string, enum: [responded, missing, skipped]}
              responders: {$ref: "#/components/schemas/Keys"}
              covered: {type: boolean}
              gap_until: {type: string, format: date-time, description: "Posts dated up to then may be lacking, and deleted ones may show. Newer ones are complete."}
              gap: {type: string, enum: [unreachable, lost, accepted], description: "Why, if there is a `gap_until`."}

    PostAnswer:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/Post"}}}}
        - type: object
          properties:
            profiles: {type: object, additionalProperties: {$ref: "#/components/schemas/Profile"}, description: "With profiles=true, those of the authors, by key. One that was not read in time is left out."}
            query: {type: string, description: "With loose=true, the exact query that ran."}
            suggestions: {type: array, items: {type: string}, description: "In an empty answer with suggest=true, near queries that have results."}

    TrendAnswer:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - type: object
          required: [results]
          properties:
            results:
              type: array
              items:
                type: object
                required: [tag, posts, authors]
                properties:
                  tag: {type: string}
                  posts: {type: integer, description: How many of its newest 20 are of the last hour.}
                  authors: {type: integer, description: How many people wrote those.}

    ProfileAnswer:
      allOf:
        - $ref: "#/components/schemas/Answer"
        - {type: object, required: [results], properties: {results: {type: array, items: {$ref: "#/components/schemas/Profile"}}}}
        - type: object
          properties:
            muted: {type: array, items: {$ref: "#/components/schemas/Key"}, description: The matching keys that a page of people leaves out because they are muted.}

    Status:
      type: object
      required: [peer, ready, postings, bytes_sent, network, rate, work, role, position, neighbours,
        outbox, store_bytes, dropped, problems]
      properties:
        peer: {type: string, pattern: "^([0-9a-f]{64})?$", description: "Empty, as are the rules, until a new peer has joined."}
        ready: {type: boolean, description: "It has joined, and can search and publish."}
        postings: {$ref: "#/components/schemas/Count"}
        bytes_sent:
          type: object
          description: Since the process started, with IP and UDP headers.
          required: [search, publish, repair, membership]
          properties:
            search: {$ref: "#/components/schemas/Count"}
            publish: {$ref: "#/components/schemas/Count"}
            repair: {$ref: "#/components/schemas/Count"}
            membership: {$ref: "#/components/schemas/Count"}
        network: {type: string}
        rate: {type: string, example: 30/1m}
        work: {type: integer}
        closed: {type: boolean, description: The network answers only those with an invitation.}
        role: {type: string, enum: [client, catching-up, storing]}
        position: {type: number, minimum: 0, maximum: 1, description: The peer's place on the ring.}
        neighbours: {$ref: "#/components/schemas/Count"}
        outbox: {$ref: "#/components/schemas/Count"}
        store_bytes: {$ref: "#/components/schemas/Count"}
        dropped: {$ref: "#/components/schemas/Count"}
        problems:
          type: array
          items:
            type: object
            required: [code, message, advice]
            properties:
              code: {type: string}
              message: {type: string}
              advice: {type: string}

    Member:
      type: object
      required: [peer, address, presence]
      properties:
        peer: {type: string, pattern: "^[0-9a-f]{64}$"}
        address: {type: string}
        presence: {type: string, enum: [present, missing, retiring, retired]}
        version: {type: string, description: "Its program's, by its own word, if it is present and answers within a second."}

    Retirement:
      type: object
      required: [peers]
      properties:
        peers: {type: array, items: {type: string, description: "An address, a key, or 8 or more of its first digits."}}

    LocalPeer:
      type: object
      required: [index, state, peer, position, ready, role, postings, upload_bits_per_second]
      properties:
        index: {type: integer}
        state: {type: string, enum: [running, paused, killed, exited]}
        peer: {type: string}
        position: {type: number, minimum: 0, maximum: 1}
        ready: {type: boolean}
        role: {type: string}
        postings: {$ref: "#/components/schemas/Count"}
        upload_bits_per_second: {$ref: "#/components/schemas/Count"}

    Event:
      type: object
      required: [tag, ends]
      properties:
        tag: {type: string}
        ends: {type: string, format: date-time}
