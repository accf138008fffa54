package com.proofjoin

import com.proofjoin.mobile.Exchange
import com.proofjoin.mobile.Response
import com.proofjoin.mobile.Transport
import okhttp3.Call
import okhttp3.Callback
import okhttp3.ConnectionPool
import okhttp3.Dispatcher
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.RequestBody.Companion.toRequestBody
import okio.Buffer
import java.io.IOException
import java.util.concurrent.TimeUnit

/**
 * Sends requests with the app's client, with its proxy, trust and interceptors. The SDK has its own timeouts and limits of
 * concurrency: OkHttp's would end the long poll of a watch, and queue every request behind five of those.
 */
internal class OkHttpTransport(appClient: OkHttpClient) : Transport {
    @Volatile
    private var client = appClient.newBuilder()
        .connectionPool(ConnectionPool())
        .dispatcher(Dispatcher().apply { maxRequests = Int.MAX_VALUE }.apply { maxRequestsPerHost = Int.MAX_VALUE })
        .readTimeout(0, TimeUnit.SECONDS)
        .callTimeout(0, TimeUnit.SECONDS)
        .pingInterval(PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
        .followRedirects(false)
        .build()

    /** An exception must not reach the binding, which has no result for it. */
    override fun post(url: String, body: ByteArray?, response: Response): Exchange? = try {
        val call = client.newCall(Request.Builder().url(url).post((body ?: ByteArray(0)).toRequestBody()).build())
        call.enqueue(ResponseForwarder(response))
        Exchange(call::cancel)
    } catch (exception: IllegalArgumentException) {
        response.finish(exception.toString())
        null
    }

    /** Eviction skips an HTTP/2 connection that has a pending request, so later requests get a new pool. */
    @Synchronized
    override fun closeIdleConnections() {
        val retired = client.connectionPool
        client = client.newBuilder().connectionPool(ConnectionPool()).build()
        retired.evictAll()
    }

    /** Closing a TLS connection writes to it, which Android forbids on the main thread. */
    @Synchronized
    fun close() = client.dispatcher.executorService.run {
        if (!isShutdown) execute(client.connectionPool::evictAll)
        shutdown()
    }

    private class ResponseForwarder(private val destination: Response) : Callback {
        override fun onFailure(call: Call, e: IOException) = destination.finish(e.toString())

        override fun onResponse(call: Call, response: okhttp3.Response) = try {
            response.use {
                destination.setStatus(response.code)
                val source = response.body.source()
                val buffer = Buffer()
                while (source.read(buffer, MAX_CHUNK_BYTES) >= 0 && destination.append(buffer.readByteArray())) continue
            }
            destination.finish("")
        } catch (exception: IOException) {
            destination.finish(exception.toString())
        }
    }

    private companion object {
        /** A ping detects an HTTP/2 connection that a NAT or a change of network has dropped. */
        const val PING_INTERVAL_SECONDS = 10L
        const val MAX_CHUNK_BYTES = 65_536L
    }
}
