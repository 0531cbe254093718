import http.server


class Seats(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "5")
        self.end_headers()
        self.wfile.write(b"seats")


http.server.HTTPServer(("127.0.0.1", 8080), Seats).serve_forever()
