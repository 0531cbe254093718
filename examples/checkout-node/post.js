// An HTTP/1.1 client that keeps its connections.
import http from 'node:http';

const agent = new http.Agent({ keepAlive: true });

/**
 * post sends JSON, once.
 * @param {URL} url
 * @param {string} body
 * @param {{headers?: Record<string, string>, timeoutMillis?: number}} options
 * @returns {Promise<{status: number, headers: http.IncomingHttpHeaders, text: string}>}
 */
export function post(url, body, options) {
  let timer;
  return new Promise((resolve, reject) => {
    const headers = { 'Content-Type': 'application/json', 'Content-Length': Buffer.byteLength(body), ...options.headers };
    const request = http.request(url, { method: 'POST', headers, agent }, (response) => {
      let text = '';
      response.setEncoding('utf8');
      response.on('data', (part) => (text += part));
      response.on('end', () => resolve({ status: response.statusCode, headers: response.headers, text }));
      response.on('error', reject);
    });
    if (options.timeoutMillis) timer = setTimeout(() => request.destroy(new Error('it timed out')), options.timeoutMillis);
    request.on('error', reject);
    request.end(body);
  }).finally(() => clearTimeout(timer));
}
