export async function fetchJson(path) {
  const response = await fetch(path).catch(() => {
    throw new Error('`idem dashboard` does not answer; start it again');
  });
  // A run of which a disk knows more comes with an error's status, and says why in its JSON.
  if (!response.ok && !response.headers.get('Content-Type').startsWith('application/json')) {
    throw new Error(await response.text());
  }
  return response.json();
}
