"""Answers with its secret and with what a host said as it started. It carries on without that."""
import http.server
import os
import urllib.request

try:
    data = urllib.request.urlopen(os.environ["HOST"]).read().decode()
except OSError:
    data = "nothing"
answer = f"{os.environ['KEY']} {data}".encode()


class Reader(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)


http.server.HTTPServer(("127.0.0.1", 8080), Reader).serve_forever()
