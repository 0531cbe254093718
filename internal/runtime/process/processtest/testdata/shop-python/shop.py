import contextlib, http.server, os, signal, sys, threading, time, urllib.parse, urllib.request, uuid  # noqa: E401

ballast, receipts = [], []


def call(path, body=None):
    with urllib.request.urlopen(os.environ["BACKEND"] + path, body) as response:
        return response.read().decode()


def reload():
    global price
    price = call("/price")


def every(seconds, work):
    def run():
        while True:
            time.sleep(seconds)
            with contextlib.suppress(OSError):
                work()

    threading.Thread(target=run, daemon=True).start()


class Shop(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, text="", status=200):
        self.send_response(status)
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        query = dict(urllib.parse.parse_qsl(url.query))
        match url.path:
            case "/order":
                ballast.append(b"x" * (int(query["mb"]) << 20))
                receipts.append(order := str(uuid.uuid4()))
                self.answer(f"{order} {price}")
            case "/quote":
                self.answer(price)
            case "/echo":
                self.answer(query["say"])
            case "/deny":
                self.answer(status=401)
            case "/last":
                self.answer("bye")
                self.close_connection = True
            case "/download":
                try:
                    call("/reset")
                    self.answer("whole")
                except OSError:
                    self.answer("failed")
            case "/slow":
                self.answer(call("/slow"))
            case "/hang":
                threading.Event().wait()
            case "/stream":
                call("/begun")
                self.rfile.read()
                call("/gone")
            case _:
                self.answer()

    do_POST = do_GET

    def log_message(self, *_):
        pass


reload()
if os.environ.get("OUTBOX"):
    every(3600, lambda: call("/refund", b""))
else:
    every(1, reload)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())
try:
    http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Shop).serve_forever()
finally:
    call("/receipts", "\n".join(receipts).encode())
