package com.proofjoin

import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonArray
import kotlinx.serialization.json.JsonElement
import kotlinx.serialization.json.JsonObject
import kotlinx.serialization.json.JsonPrimitive

/** The verified result of a write that was applied. [time] is RFC 3339 in UTC. */
@Serializable
data class Receipt(@SerialName("write_id") val writeId: String, val height: Long, val time: String, val position: Int)

/** One step of an atomic write. docs/writes.md describes each kind, and who may apply it. */
class Operation private constructor(internal val encoded: JsonObject) {
    private constructor(kind: String, vararg members: Pair<String, JsonElement>) :
        this(JsonObject(mapOf("kind" to JsonPrimitive(kind), *members)))

    fun ifAbsent(): Operation = withCondition(JsonPrimitive("absent"))

    fun ifPresent(): Operation = withCondition(JsonPrimitive("present"))

    /** [row] is the whole document as a query returned it, without its joins. */
    fun ifUnchanged(row: JsonObject): Operation = withCondition(JsonObject(mapOf("unchanged" to row)))

    private fun withCondition(condition: JsonElement) = Operation(JsonObject(encoded + ("if" to condition)))

    companion object {
        /** Creates or replaces a whole document. */
        fun put(collection: String, fields: JsonObject): Operation = onDocument("put", collection, fields)

        /** Sets [fields] of an existing document, removes those that are null, and keeps the others. */
        fun update(collection: String, fields: JsonObject): Operation = onDocument("update", collection, fields)

        /** [update] that also creates. */
        fun upsert(collection: String, fields: JsonObject): Operation = onDocument("upsert", collection, fields)

        /** [upsert] that adds each int of [addends] to the stored one, or to 0. */
        fun increment(collection: String, addends: JsonObject): Operation = onDocument("increment", collection, addends)

        fun delete(collection: String, key: JsonObject): Operation = onDocument("delete", collection, key)

        fun takedown(collection: String, key: JsonObject): Operation = onDocument("takedown", collection, key)

        fun check(collection: String, key: JsonObject): Operation = onDocument("check", collection, key)

        fun createAccount(owner: String, publicKeys: List<String>): Operation = onKeys("create_account", owner, publicKeys)

        fun addKeys(owner: String, publicKeys: List<String>): Operation = onKeys("add_keys", owner, publicKeys)

        fun revokeKeys(owner: String, publicKeys: List<String>): Operation = onKeys("revoke_keys", owner, publicKeys)

        fun replaceKeys(owner: String, publicKeys: List<String>): Operation = onKeys("replace_keys", owner, publicKeys)

        fun setRecoveryKey(owner: String, publicKey: String?): Operation =
            Operation("set_recovery_key", "owner" to JsonPrimitive(owner), "recovery_key" to JsonPrimitive(publicKey))

        fun deleteAccount(owner: String): Operation = Operation("delete_account", "owner" to JsonPrimitive(owner))

        private fun onDocument(kind: String, collection: String, fields: JsonObject) =
            Operation(kind, "collection" to JsonPrimitive(collection), "fields" to fields)

        private fun onKeys(kind: String, owner: String, publicKeys: List<String>) =
            Operation(kind, "owner" to JsonPrimitive(owner), "keys" to JsonArray(publicKeys.map(::JsonPrimitive)))
    }
}
