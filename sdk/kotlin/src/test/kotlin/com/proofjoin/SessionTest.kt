package com.proofjoin

import com.proofjoin.example.showTopic
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.Json
import kotlinx.serialization.json.JsonObject
import kotlinx.serialization.json.buildJsonObject
import kotlinx.serialization.json.jsonArray
import kotlinx.serialization.json.put
import okhttp3.Interceptor
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.ResponseBody.Companion.toResponseBody
import org.junit.jupiter.api.AfterAll
import org.junit.jupiter.api.TestInstance
import org.junit.jupiter.api.io.TempDir
import java.io.File
import java.io.IOException
import java.net.InetAddress
import java.net.ServerSocket
import java.nio.file.Files
import java.security.KeyPairGenerator
import java.security.spec.ECGenParameterSpec
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.CountDownLatch
import kotlin.test.Test
import kotlin.test.assertContains
import kotlin.test.assertEquals
import kotlin.test.assertFailsWith
import kotlin.test.assertNull
import kotlin.test.assertTrue
import kotlin.time.Duration
import kotlin.time.Duration.Companion.minutes

/** Runs the Kotlin layer through the real binding against four replicas. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SessionTest {
    private val directory = Files.createTempDirectory("proofjoin-kotlin-").toFile()
    private val cluster = Cluster(directory, replicaCount = 4)
    private val session = Session(cluster.json, options = Options(compressResponses = true))
    private val shortTimeout = Options(timeoutMs = 500)
    private val offlineClient = intercept { throw IOException("the network is unreachable") }

    @AfterAll
    fun stopCluster() {
        session.close()
        cluster.close()
        directory.deleteRecursively()
    }

    private fun runTest(test: suspend CoroutineScope.() -> Unit) = runBlocking { withTimeout(1.minutes, test) }

    private fun intercept(interceptor: Interceptor) = OkHttpClient.Builder().addInterceptor(interceptor).build()

    private fun generateKeyPair() = KeyPairGenerator.getInstance("EC").apply { initialize(ECGenParameterSpec("secp256r1")) }.genKeyPair()

    private suspend fun createUser(account: String) = Key.fromKeyPair(account, generateKeyPair()).also {
        session.write(cluster.adminKey, Operation.createAccount(account, listOf(it.publicKey)))
    }

    private inline fun assertErrorCode(expected: ErrorCode, action: () -> Unit) =
        assertFailsWith<ProofjoinException>(block = action).also { assertEquals(expected, it.code, it.message) }

    @Serializable
    private data class PostRow(val id: String, val text: String)

    @Test
    fun `a P-256 key writes, and feeds and queries page through the posts`() = runTest {
        val key = createUser("ann")
        val text = "caf\u00e9 \uD83D\uDE00 \"quoted\" \u0000 <b> ".repeat(20)
        val posts = (10..34).map { Social.putPost("ann-$it", "ann", "paging", text) }
        val receipt = session.write(key, Social.putProfile("ann", "Ann", ""), Social.likePost("ann", "ann-34"), *posts.toTypedArray())
        val query = FeedQuery(topic = "paging", viewer = "ann", limit = 20)
        val first = session.readFeed(query)
        val second = session.readFeed(query.copy(cursor = first.info.nextCursor))
        assertTrue(first.info.height >= receipt.height && !first.info.isCached)
        assertEquals((34 downTo 10).map { "ann-$it" }, (first.posts + second.posts).map { it.id })
        assertNull(second.info.nextCursor)
        assertEquals(listOf(text, "Ann", 1L, true), first.posts[0].run { listOf(this.text, author?.name, likeCount, viewerLiked) })
        val byId = Query("""{"collection": "posts", "where": [{"field": "id", "parameter": "id"}]}""")
        assertEquals(PostRow("ann-10", text), session.query(byId.bind("id", "ann-10")).decodeRows<PostRow?>())
        assertNull(session.query(byId.bind("id", "absent")).decodeRows<PostRow?>())
    }

    @Test
    fun `many watches each emit a change, and end with their coroutines`() = runTest {
        val feeds = Channel<Feed>(Channel.UNLIMITED)
        val watches = List(24) { launch { session.watchFeed(FeedQuery(topic = "watch")).collect(feeds::send) } }
        repeat(watches.size) { assertEquals(emptyList(), feeds.receive().posts) }
        session.write(cluster.adminKey, Social.putPost("watched", "admin", "watch", "new"))
        repeat(watches.size) { assertEquals(listOf("new"), feeds.receive().posts.map { it.text }) }
        watches.forEach { it.cancel() }
    }

    @Test
    fun `errors have their types`() = runTest {
        val key = createUser("bob")
        val absent = Operation.check("posts", buildJsonObject { put("id", "absent") }).ifPresent()
        val rejection = assertFailsWith<WriteRejectedException> { session.write(key, Social.likePost("bob", "p"), absent) }
        assertEquals("condition_failed" to 1, rejection.reason to rejection.operationIndex)
        assertErrorCode(ErrorCode.INVALID_REQUEST) { session.write(key, Social.putProfile("bob", "\uD83D", "")) }
        assertErrorCode(ErrorCode.INVALID_REQUEST) { session.query(Query("{")) }
        assertErrorCode(ErrorCode.INVALID_REQUEST) { Session("{") }
        val lockedKey = Key.fromSigner("bob", generateKeyPair().public) { error("the device is locked") }
        val failure = assertErrorCode(ErrorCode.SIGNER_FAILED) { session.write(lockedKey, Social.likePost("bob", "p")) }
        assertContains(failure.message.orEmpty(), "the device is locked")
        assertErrorCode(ErrorCode.CANCELED) { Session(cluster.json).apply { close() }.readFeed(FeedQuery(topic = "a")) }
    }

    @Test
    fun `a modified answer is an invalid proof`() = runTest {
        session.write(cluster.adminKey, Social.putPost("honest", "admin", "forged", "honest text"))
        val forger = intercept { chain ->
            val response = chain.proceed(chain.request())
            val forged = String(response.body.bytes(), Charsets.ISO_8859_1).replace("honest text", "forged text")
            response.newBuilder().body(forged.toByteArray(Charsets.ISO_8859_1).toResponseBody()).build()
        }
        session.write(cluster.adminKey, Social.likePost("admin", "honest"))
        Session(cluster.json, options = Options(timeoutMs = 3000), httpClient = forger).use {
            assertErrorCode(ErrorCode.INVALID_PROOF) { it.readFeed(FeedQuery(topic = "forged")) }
        }
    }

    @Test
    fun `a lost receipt is resolved after a restart, from the app's own storage`() = runTest {
        val values = ConcurrentHashMap<String, ByteArray>()
        val storage = object : Storage {
            override fun load(name: String) = values[name]

            override fun save(name: String, data: ByteArray) = values.set(name, data)

            override fun delete(name: String) {
                values -= name
            }

            override fun close() = Unit
        }
        val losesReceipts = intercept { chain ->
            chain.proceed(chain.request()).also {
                if (chain.request().url.encodedPath == "/v1/write") it.use { throw IOException("connection reset") }
            }
        }
        val unknown = Session(cluster.json, storage, Options(timeoutMs = 3000), losesReceipts).use {
            assertFailsWith<UnknownOutcomeException> { it.write(cluster.adminKey, Social.likePost("admin", "lost")) }
        }
        Session(cluster.json, storage).use {
            assertEquals(listOf(unknown.writeId), it.listUnresolved())
            assertEquals(unknown.writeId, it.resolve(unknown.writeId).writeId)
        }
    }

    @Test
    fun `a canceled write is listed until it is resolved, whenever its receipt arrives`() = runTest {
        for (isReceiptFirst in listOf(false, true)) {
            val (hasResponse, mayRespond) = CompletableDeferred<Unit>() to CountDownLatch(1)
            val holdsReceipts = intercept { chain ->
                chain.proceed(chain.request()).also {
                    if (chain.request().url.encodedPath == "/v1/write") {
                        hasResponse.complete(Unit)
                        mayRespond.await()
                    }
                }
            }
            Session(cluster.json, options = Options(timeoutMs = 60_000), httpClient = holdsReceipts).use {
                val write = launch { it.write(cluster.adminKey, Social.likePost("admin", "canceled")) }
                hasResponse.await()
                if (!isReceiptFirst) write.cancelAndJoin()
                mayRespond.countDown()
                // This blocks the thread of the write's coroutine, so the receipt arrives before that can return it.
                Thread.sleep(500)
                write.cancelAndJoin()
                val writeId = it.listUnresolved().single()
                assertEquals(writeId, it.resolve(writeId).writeId)
                assertEquals(emptyList(), it.listUnresolved())
            }
        }
    }

    @Test
    fun `a call leaves a silent HTTP2 connection`() = runTest {
        val client = OkHttpClient.Builder().protocols(listOf(Protocol.H2_PRIOR_KNOWLEDGE)).build()
        ServerSocket(0, 16, InetAddress.getLoopbackAddress()).use { server ->
            val options = Options(endpoints = listOf("http://127.0.0.1:${server.localPort}"), timeoutMs = 18_000, trustWallClock = true)
            Session(cluster.json, options = options, httpClient = client).use {
                val read = launch(start = CoroutineStart.UNDISPATCHED) { runCatching { it.readFeed(FeedQuery(topic = "a")) } }
                // The call ends before a ping could close the first connection, so only the transport can open a second one.
                server.soTimeout = 30_000
                server.accept().use { server.accept().close() }
                read.cancelAndJoin()
            }
        }
    }

    @Test
    fun `a long decimal is not rounded`() = runTest {
        val decimals = Json.parseToJsonElement("[0.12345678901234567890123]")
        val arguments = buildJsonObject { putOperations(arrayOf(Operation.put("notes", JsonObject(mapOf("data" to decimals))))) }
        assertContains(arguments.toString(), "0.12345678901234567890123")
        val query = Query("""{"collection": "posts", "where": [{"field": "id", "parameter": "id"}]}""")
        session.write(cluster.adminKey, Social.putPost("0.12345678901234567890123", "admin", "decimal", "found"))
        assertEquals("found", session.query(query.bind("id", decimals.jsonArray[0])).decodeRows<PostRow?>()?.text)
    }

    @Test
    fun `the example shows its page and accepts a post offline, and sends that once`(@TempDir storageDirectory: File) = runTest {
        val key = createUser("cy")
        suspend fun runApp(text: String?, isOnline: Boolean) = buildList {
            val (options, client) = if (isOnline) Options() to OkHttpClient() else shortTimeout to offlineClient
            Session(cluster.json, openDirectoryStorage(storageDirectory), options, client).use { session ->
                showTopic(session, key, text) { add(it.substringBefore(" of ").trim()) }
            }
        }
        assertEquals(listOf("Sent: one", "Verified page:", "cy: one"), runApp("one", isOnline = true))
        assertEquals(listOf("Saved page", "cy: one", "Offline. Unsent: [two]"), runApp("two", isOnline = false))
        assertEquals(listOf("Saved page", "cy: one", "Sent: two", "Verified page:", "cy: two", "cy: one"), runApp(null, isOnline = true))
        assertEquals(listOf("Saved page", "cy: two", "cy: one", "Offline. Unsent: []"), runApp(null, isOnline = false))
    }

    @Test
    fun `an outbox keeps an entry until its outcome is handled`(@TempDir storageDirectory: File) = runTest {
        val key = createUser("di")
        Session(cluster.json, openDirectoryStorage(storageDirectory)).use { stored ->
            assertErrorCode(ErrorCode.STORAGE_FAILED) { openDirectoryStorage(storageDirectory) }
            assertNull(stored.readCachedFeed(FeedQuery(topic = "a"), Duration.INFINITE))
            val outbox = stored.getOutbox("di")
            outbox.enqueue("foreign", Social.likePost("bob", "p"))
            outbox.cancel(outbox.enqueue("undone", Social.likePost("di", "p")))
            assertFailsWith<IOException> { outbox.flush(key) { throw IOException("the app's database is full") } }
            val outcomes = buildList { outbox.flush(key) { add(it.label to it.reason) } }
            assertEquals(listOf("foreign" to "permission_denied", "undone" to "canceled"), outcomes)
        }
        storageDirectory.resolve("session").writeText("damaged")
        assertErrorCode(ErrorCode.INVALID_STORAGE) { Session(cluster.json, openDirectoryStorage(storageDirectory)) }
        clearSession(openDirectoryStorage(storageDirectory))
        Session(cluster.json, openDirectoryStorage(storageDirectory)).use {
            assertEquals(3, it.getOutbox("di").enqueue("next", Social.likePost("di", "p")))
        }
    }
}
