// Calls to other functions, as ../checkout/README.md specifies them.
import { post } from './post.js';

/**
 * callAll stops at the first call that fails, and never repeats one.
 * @param {URL[]} callees
 * @param {string} buyer
 * @param {string} cart
 * @param {boolean} isSample
 * @returns {Promise<{replies: string[], failed: boolean}>} each reply as JSON
 */
export async function callAll(callees, buyer, cart, isSample) {
  const mark = isSample ? { 'Forktree-Sample': '1' } : {};
  const replies = [];
  for (const [n, url] of callees.entries()) {
    const { status, headers, text } = await post(url, cart, { headers: { Buyer: `${buyer}/${n}`, ...mark } })
      .catch((error) => ({ status: 0, headers: {}, text: error.message }));
    const head = JSON.stringify({
      status,
      request_id: headers['forktree-request-id'],
      instance: headers['forktree-instance'],
      snapshot: headers['forktree-snapshot'],
      content_type: headers['content-type'],
      retry_after: headers['retry-after'],
    });
    // The body is not parsed, since that would round its 64-bit numbers.
    const body = headers['content-type']?.includes('json') ? text.trimEnd() : JSON.stringify(text);
    replies.push(`${head.slice(0, -1)},"body":${body}}`);
    if (status !== 200) return { replies, failed: true };
  }
  return { replies, failed: false };
}
