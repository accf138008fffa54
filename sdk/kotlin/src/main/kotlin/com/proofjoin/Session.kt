package com.proofjoin

import com.proofjoin.mobile.Mobile
import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.withContext
import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.Json
import kotlinx.serialization.json.JsonArray
import kotlinx.serialization.json.JsonObject
import kotlinx.serialization.json.JsonObjectBuilder
import kotlinx.serialization.json.JsonPrimitive
import kotlinx.serialization.json.buildJsonObject
import kotlinx.serialization.json.encodeToJsonElement
import kotlinx.serialization.json.jsonObject
import kotlinx.serialization.json.put
import okhttp3.OkHttpClient
import java.io.File
import java.util.concurrent.ConcurrentHashMap
import kotlin.time.Duration

/** Keeps a session, its cached pages and its outboxes. [openDirectoryStorage] suits most apps. */
typealias Storage = com.proofjoin.mobile.Storage

/** Fails while another session has [directory] open. On Android, put it in `noBackupFilesDir`. */
fun openDirectoryStorage(directory: File): Storage = callBinding { Mobile.openDirectoryStorage(directory.path) }

/** Deletes all of [storage] but its outboxes, after [ErrorCode.INVALID_STORAGE], and closes it. */
fun clearSession(storage: Storage): Unit = callBinding { Mobile.clearSession(storage) }

/** Returns a new document id. */
fun generateId(): String = Mobile.generateID()

/** The options of the Go SDK with the same names. 0 selects the default. */
@Serializable
data class Options(
    val endpoints: List<String> = emptyList(),
    @SerialName("max_age_ms") val maxAgeMs: Int = 0,
    @SerialName("timeout_ms") val timeoutMs: Int = 0,
    @SerialName("trust_wall_clock") val trustWallClock: Boolean = false,
    @SerialName("prefer_verified_root") val preferVerifiedRoot: Boolean = false,
    @SerialName("compress_responses") val compressResponses: Boolean = false,
    @SerialName("cache_bytes") val cacheBytes: Int = 0,
    @SerialName("expected_schema") val expectedSchema: String = "",
)

@PublishedApi
internal val json: Json = Json { ignoreUnknownKeys = true }

/**
 * Verified reads and writes of one user. Keep one for the life of the process, and create it off the main thread, because it
 * reads [storage]. Its other functions are safe on any thread. They throw [ProofjoinException].
 */
class Session(clusterJson: String, storage: Storage? = null, options: Options = Options(), httpClient: OkHttpClient = OkHttpClient()) :
    AutoCloseable {
    private val transport = OkHttpTransport(httpClient)

    /** By write id, the receipts that the binding has delivered to a coroutine that was canceled before it could return them. */
    private val undeliveredReceipts: MutableMap<String, Receipt> = ConcurrentHashMap()

    /** The three functions of docs/spec/mobile.md, which a React Native module forwards. */
    val binding: com.proofjoin.mobile.Session = callBinding { Mobile.open(clusterJson, json.encodeToString(options), storage, transport) }

    suspend fun query(query: Query): Page = call<Page>("query", encodeQuery(query)).first()

    /** Returns the stored page of [query] without a request, or null unless it is at most [maxAge] old. */
    suspend fun queryCached(query: Query, maxAge: Duration): Page? = readCached("query", encodeQuery(query), maxAge)

    /** Emits the page, and then the page again after each change. */
    fun watch(query: Query): Flow<Page> = call("watch", encodeQuery(query))

    suspend fun readFeed(query: FeedQuery): Feed = call<Feed>("feed", encodeObject(query)).first()

    suspend fun readCachedFeed(query: FeedQuery, maxAge: Duration): Feed? = readCached("feed", encodeObject(query), maxAge)

    fun watchFeed(query: FeedQuery): Flow<Feed> = call("watch_feed", encodeObject(query))

    /** Applies [operations] atomically. After a cancellation the write may apply, and [listUnresolved] then has its id until [resolve]. */
    suspend fun write(key: Key, vararg operations: Operation): Receipt =
        receiveReceipt("write", buildJsonObject { putOperations(operations) }, key)

    /** Returns the final outcome of a write after an [UnknownOutcomeException], as [write] does. */
    suspend fun resolve(writeId: String): Receipt =
        undeliveredReceipts.remove(writeId) ?: receiveReceipt("resolve", buildJsonObject { put("write_id", writeId) }, null)

    suspend fun listUnresolved(): List<String> =
        (call<List<String>>("list_unresolved", buildJsonObject {}).first() + undeliveredReceipts.keys).distinct()

    /** The session must have storage. */
    fun getOutbox(account: String): Outbox = Outbox(this, account)

    /** Closes the storage, and ends all calls with [ErrorCode.CANCELED]. A write or an enqueue reports its actual result. */
    override fun close() {
        binding.close()
        transport.close()
    }

    private suspend fun receiveReceipt(method: String, arguments: JsonObject, key: Key?): Receipt {
        val receipts = call(method, arguments, key) { json.decodeFromString<Receipt>(it).apply { undeliveredReceipts[writeId] = this } }
        return receipts.first().apply { undeliveredReceipts -= writeId }
    }

    private suspend inline fun <reified T> readCached(method: String, arguments: JsonObject, maxAge: Duration): T? = try {
        call<T>(method, JsonObject(arguments + ("cached_max_age_ms" to JsonPrimitive(maxAge.inWholeMilliseconds)))).first()
    } catch (exception: ProofjoinException) {
        if (exception.code == ErrorCode.NOT_CACHED) null else throw exception
    }

    internal inline fun <reified T> call(method: String, arguments: JsonObject, key: Key? = null): Flow<T> =
        call(method, arguments, key) { json.decodeFromString<T>(it) }

    /** Requests a value only after the collector has handled the previous one. [decode] runs on a thread of Go, and returns no null. */
    internal fun <T> call(method: String, arguments: JsonObject, key: Key?, decode: (String) -> T): Flow<T> = flow {
        val id = binding.start(method, checkUnicode(arguments.toString()), key?.binding)
        try {
            while (true) emit(receiveNext(id, decode) ?: break)
        } finally {
            binding.cancel(id)
        }
    }

    /** A cancellation waits until the call has ended, so that it has no effect later. */
    private suspend fun <T> receiveNext(id: Int, decode: (String) -> T): T? {
        val answer = CompletableDeferred<Result<T?>>()
        binding.next(id) { value, error ->
            val result = runCatching {
                if (error.isNotEmpty()) throw decodeError(error)
                if (value.isEmpty()) null else decode(value)
            }
            answer.complete(result)
        }
        return try {
            answer.await()
        } catch (exception: CancellationException) {
            binding.cancel(id)
            withContext(NonCancellable) { answer.join() }
            throw exception
        }.getOrThrow()
    }
}

private inline fun <reified T> encodeObject(value: T): JsonObject = json.encodeToJsonElement(value).jsonObject

// The serializer of a JsonElement rounds a decimal to a Double, so the app's values bypass it.

private fun encodeQuery(query: Query): JsonObject = JsonObject(encodeObject(query) + ("parameters" to JsonObject(query.parameters)))

internal fun JsonObjectBuilder.putOperations(operations: Array<out Operation>) {
    put("operations", JsonArray(operations.map { it.encoded }))
}

/** The binding would replace half a surrogate pair, such as that of a truncated emoji, with U+FFFD. */
internal fun checkUnicode(text: String): String {
    if (!Charsets.UTF_8.newEncoder().canEncode(text)) {
        throw ProofjoinException(ErrorCode.INVALID_REQUEST, "invalid request: a string has an unpaired surrogate")
    }
    return text
}
