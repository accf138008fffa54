package com.proofjoin

import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.first
import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonElement
import kotlinx.serialization.json.JsonObjectBuilder
import kotlinx.serialization.json.buildJsonObject
import kotlinx.serialization.json.put

@Serializable
data class OutboxEntry(val sequence: Long, val label: String)

/** [reason] is empty if the write was applied, and otherwise `canceled`, `damaged` or that of a [WriteRejectedException]. */
@Serializable
data class OutboxOutcome(val sequence: Long, val label: String, val reason: String, @SerialName("operation_index") val operationIndex: Int)

/** A durable queue of one account's writes, each of which takes effect at most once and in order. See docs/offline.md. */
class Outbox internal constructor(private val session: Session, private val account: String) {
    /**
     * Stores one atomic write without a request, and returns its sequence number. [label] is the app's own, and is never sent.
     * After a cancellation the entry may exist, and [listPending] then has it.
     */
    suspend fun enqueue(label: String, vararg operations: Operation): Long = call<Long>("enqueue") {
        put("label", label)
        putOperations(operations)
    }.first()

    suspend fun listPending(): List<OutboxEntry> = call<List<OutboxEntry>>("list_pending").first()

    /** Sends all entries. Each is removed after [handleOutcome] has returned for it. After an exception, call this again. */
    suspend fun flush(key: Key, handleOutcome: suspend (OutboxOutcome) -> Unit = {}): Unit =
        call<OutboxOutcome>("flush", key).collect(handleOutcome)

    /** Withdraws an entry, unless an earlier attempt has applied it. [flush] reports which. */
    suspend fun cancel(sequence: Long) {
        call<JsonElement>("cancel_entry") { put("sequence", sequence) }.first()
    }

    /** Continues after [ErrorCode.OUTBOX_DIVERGED]. Pending entries that a copy of the storage has applied then apply again. */
    suspend fun restart() {
        call<JsonElement>("restart_outbox").first()
    }

    /** Discards the outbox with its pending entries, also if it is damaged. */
    suspend fun delete() {
        call<JsonElement>("delete_outbox").first()
    }

    private inline fun <reified T> call(method: String, key: Key? = null, addArguments: JsonObjectBuilder.() -> Unit = {}): Flow<T> {
        val arguments = buildJsonObject {
            put("account", account)
            addArguments()
        }
        return session.call(method, arguments, key)
    }
}
