package com.proofjoin

import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable

/** The class of an error, which says what the caller can do about it. See docs/go-sdk.md and docs/offline.md. */
enum class ErrorCode {
    INVALID_REQUEST,
    INVALID_PROOF,
    STALE_ROOT,
    CLOCK_SKEW,
    CONFLICT,
    UNAVAILABLE,
    NOT_RETAINED,
    UPGRADE_REQUIRED,
    WRITE_REJECTED,
    UNKNOWN_OUTCOME,
    SIGNER_FAILED,
    STORAGE_FAILED,
    INVALID_STORAGE,
    NOT_CACHED,
    OUTBOX_BLOCKED,
    OUTBOX_DIVERGED,
    CANCELED,
}

open class ProofjoinException(val code: ErrorCode, message: String) : Exception(message)

/** The write had no effect and never will, by proof. [reason] is a stable identifier, such as `permission_denied`. */
class WriteRejectedException(val writeId: String, val reason: String, val operationIndex: Int, message: String) :
    ProofjoinException(ErrorCode.WRITE_REJECTED, message)

/** The write was sent and may apply until it expires. [Session.resolve] returns its final outcome. */
class UnknownOutcomeException(val writeId: String, message: String) : ProofjoinException(ErrorCode.UNKNOWN_OUTCOME, message)

@Serializable
private class EncodedError(
    val code: String,
    val message: String,
    @SerialName("write_id") val writeId: String = "",
    val reason: String = "",
    @SerialName("operation_index") val operationIndex: Int = 0,
)

internal fun decodeError(text: String): ProofjoinException {
    val error = json.decodeFromString<EncodedError>(text)
    return when (val code = ErrorCode.valueOf(error.code.uppercase())) {
        ErrorCode.WRITE_REJECTED -> WriteRejectedException(error.writeId, error.reason, error.operationIndex, error.message)
        ErrorCode.UNKNOWN_OUTCOME -> UnknownOutcomeException(error.writeId, error.message)
        else -> ProofjoinException(code, error.message)
    }
}

/** Converts the error of a synchronous function of the binding. */
internal inline fun <T> callBinding(function: () -> T): T = try {
    function()
} catch (exception: Exception) {
    throw if (exception is go.error) decodeError(exception.error()) else exception
}
