-- Settles a ride. A script cannot be undone, so it reads and checks before it writes.
-- A call costs more than a key does, so it makes one to read and one to write.
--
-- KEYS: the id, the driver, the city's fees, each rider's wallet, and the promo if any.
-- The id's value is its outcome and, if that is a commit, its receipt.
-- Returns that value, and whether it was there already.

local fare, ways = tonumber(ARGV[1]), tonumber(ARGV[2])
local fee_percent, discount_max = tonumber(ARGV[3]), tonumber(ARGV[4])
local id, driver, fees, promo = KEYS[1], KEYS[2], KEYS[3], KEYS[4 + ways]

local values = redis.call('MGET', unpack(KEYS))
if values[1] then
  return { values[1], 1 }
end

local budget = promo and tonumber(values[4 + ways]) or 0
local discount = math.min(budget, discount_max, fare)
local fee = math.floor(fare * fee_percent / 100)

local shares = {}
for place = 1, ways do
  shares[place] = math.floor((fare - discount) / ways) + (place == 1 and (fare - discount) % ways or 0)
  if tonumber(values[3 + place]) < shares[place] then
    redis.call('SET', id, 'short')
    return { 'short', 0 }
  end
end

local record = string.format(
  'committed %d %d %d %d %s %s %s', discount, fee, budget - discount, fare, driver, fees, promo or '-'
)
local writes = {}
local function add(place, cents)
  writes[#writes + 1] = KEYS[place]
  writes[#writes + 1] = string.format('%d', values[place] + cents)
end
for place = 1, ways do
  add(3 + place, -shares[place])
  record = string.format('%s %s %d', record, KEYS[3 + place], shares[place])
end
if discount > 0 then
  add(4 + ways, -discount)
end
add(2, fare - fee)
add(3, fee)
redis.call('MSET', id, record, unpack(writes))
return { record, 0 }
