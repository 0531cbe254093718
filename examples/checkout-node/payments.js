// The call to the payment provider, as ../checkout/README.md specifies it.
import http from 'node:http';

const agent = new http.Agent({ keepAlive: true });
const timeoutMillis = 5000;

/**
 * pay never tries again, since a call that failed may have charged the buyer.
 * @param {URL} provider
 * @param {{order: string, buyer: string, cents: number, dry_run: boolean}} charge
 * @returns {Promise<void>}
 */
export async function pay(provider, charge) {
  const { status, text } = await post(provider, JSON.stringify(charge));
  if (status !== 200 || JSON.parse(text).approved !== true) throw new Error(`it was not approved, with status ${status}`);
}

function post(url, body) {
  let timer;
  return new Promise((resolve, reject) => {
    const headers = { 'Content-Type': 'application/json', 'Content-Length': Buffer.byteLength(body) };
    const request = http.request(url, { method: 'POST', headers, agent }, (response) => {
      let text = '';
      response.setEncoding('utf8');
      response.on('data', (part) => (text += part));
      response.on('end', () => resolve({ status: response.statusCode, text }));
      response.on('error', reject);
    });
    timer = setTimeout(() => request.destroy(new Error('it timed out')), timeoutMillis);
    request.on('error', reject);
    request.end(body);
  }).finally(() => clearTimeout(timer));
}
