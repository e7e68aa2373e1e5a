package ledgerlogv1

// LogIDHeader is the request header, or gRPC metadata, in which a call names the
// log that it is meant for. A replica that holds another log refuses the call.
const LogIDHeader = "Ledgerlog-Log-Id"
