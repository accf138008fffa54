import Foundation
import Mobile

#if canImport(FoundationNetworking)
  import FoundationNetworking
#endif

/// Sends the SDK's requests through a URLSession.
final class URLSessionTransport: NSObject, MobileTransportProtocol {
  private let forwarder = ResponseForwarder()
  private let session: URLSession

  init(_ configuration: URLSessionConfiguration) {
    let own = configuration.copy() as! URLSessionConfiguration
    // Without HTTP/2, each watch holds a connection. The SDK has its own limit.
    own.httpMaximumConnectionsPerHost = 64
    session = URLSession(configuration: own, delegate: forwarder, delegateQueue: nil)
  }

  deinit { session.invalidateAndCancel() }

  func post(_ url: String?, body: Data?, response: MobileResponse?) -> MobileExchangeProtocol? {
    guard let parsed = url.flatMap(URL.init(string:)) else {
      response?.finish("the URL \(url ?? "") is invalid")
      return nil
    }
    var request = URLRequest(url: parsed)
    request.httpMethod = "POST"
    request.httpBody = copyLentBytes(body)
    request.setValue("application/octet-stream", forHTTPHeaderField: "Content-Type")
    let task = session.dataTask(with: request)
    session.delegateQueue.addOperation { [forwarder] in forwarder.responses[task.taskIdentifier] = response }
    // The delegate's queue is serial, so that operation precedes the task's first event.
    task.resume()
    return TaskExchange(task)
  }

  func closeIdleConnections() { session.flush {} }
}

private final class TaskExchange: NSObject, MobileExchangeProtocol {
  private let task: URLSessionTask

  init(_ task: URLSessionTask) { self.task = task }

  func cancel() { task.cancel() }
}

/// It is used only on the session's delegate queue.
private final class ResponseForwarder: NSObject, URLSessionDataDelegate, @unchecked Sendable {
  var responses: [Int: MobileResponse] = [:]

  func urlSession(
    _: URLSession, dataTask: URLSessionDataTask, didReceive response: URLResponse,
    completionHandler: @escaping (URLSession.ResponseDisposition) -> Void
  ) {
    responses[dataTask.taskIdentifier]?.setStatus(Int32((response as? HTTPURLResponse)?.statusCode ?? 0))
    completionHandler(.allow)
  }

  func urlSession(_: URLSession, dataTask: URLSessionDataTask, didReceive data: Data) {
    if responses[dataTask.taskIdentifier]?.append(data) != true { dataTask.cancel() }
  }

  func urlSession(
    _: URLSession, task _: URLSessionTask, willPerformHTTPRedirection _: HTTPURLResponse, newRequest _: URLRequest,
    completionHandler: @escaping (URLRequest?) -> Void
  ) {
    completionHandler(nil)
  }

  func urlSession(_: URLSession, task: URLSessionTask, didCompleteWithError error: Error?) {
    responses.removeValue(forKey: task.taskIdentifier)?.finish(error.map { "\($0)" } ?? "")
  }
}
